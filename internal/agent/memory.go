package agent

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"github.com/shufflefair/shufflefair/internal/agent/acks"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

const (
	// sharedMemory is a file system in memory that every Linux machine has. A container has one of its own.
	sharedMemory = "/dev/shm"
	// runtimeDir is in memory too, and no tenant can write there. The systemd unit and the Kubernetes manifest provide it.
	runtimeDir = "/run/shufflefair"
	// acksSuffix ends the name of the copy of acknowledgements.
	acksSuffix = ".acks"
	// homeSuffix ends that of package homes's directory.
	homeSuffix = ".home"
	// ownerSuffix ends that of a link beside it, which leads to its host's credentials.
	ownerSuffix = ".owner"
)

// memoryDir has the files of this user's agents that outlive an agent and its disk, but not the machine's boot.
func memoryDir() string {
	return filepath.Join(choosePlace(runtimeDir), fmt.Sprint("shufflefair-", os.Geteuid()))
}

// choosePlace prefers a directory that this user owns, since any user can fill sharedMemory or take a name there.
func choosePlace(own string) string {
	if info, err := os.Stat(own); err == nil && isOwnDirectory(info) {
		return own
	}
	return sharedMemory
}

func isOwnDirectory(info fs.FileInfo) bool {
	return info.IsDir() && int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid()
}

// memoryPath returns how the names of a host's files in memoryDir begin.
func memoryPath(node *config.Node[config.Host]) (string, error) {
	if err := makePrivate(memoryDir()); err != nil {
		return "", err
	}
	tidyMemory()
	credentials, _ := filepath.Abs(cmp.Or(node.Paths.Credentials, node.Paths.Data))
	name := sha256.Sum256(fmt.Appendf(nil, "%s %d %s", node.Trust.Identity().Cluster, node.Self.Number, credentials))
	path := filepath.Join(memoryDir(), fmt.Sprintf("connections-%x", name[:12]))
	_ = os.Symlink(credentials, path+ownerSuffix) // Without the link, only a reboot removes the files.
	return path, nil
}

// makePrivate makes a directory that only this user can have written to. Any user can take a name in /dev/shm.
func makePrivate(dir string) error {
	if err := os.Mkdir(dir, 0o700); !errors.Is(err, fs.ErrExist) {
		return err
	}
	info, err := os.Lstat(dir)
	if err == nil && (!isOwnDirectory(info) || info.Mode().Perm() != 0o700) {
		return fmt.Errorf("%s is not a directory that is private to this user: remove it, and restart the agent", dir)
	}
	return err
}

// tidyMemory removes the files of hosts whose credentials have left this machine.
var tidyMemory = sync.OnceFunc(func() {
	_ = removeMemory(func(credentials string) bool { // Another agent may have been quicker.
		_, err := os.Stat(credentials)
		return errors.Is(err, fs.ErrNotExist)
	})
})

// ForgetMemory does what a reboot would to the files in memory of this user's agents whose credentials are under dir.
func ForgetMemory(dir string) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	return removeMemory(func(credentials string) bool { return strings.HasPrefix(credentials+"/", dir+"/") })
}

func removeMemory(chosen func(credentials string) bool) (err error) {
	links, _ := filepath.Glob(filepath.Join(memoryDir(), "*"+ownerSuffix)) // The pattern is well formed.
	for _, link := range links {
		if credentials, gone := os.Readlink(link); gone != nil || !chosen(credentials) {
			continue
		}
		for _, suffix := range []string{acksSuffix, acksSuffix + acks.DraftSuffix, homeSuffix, ownerSuffix} {
			err = errors.Join(err, os.RemoveAll(strings.TrimSuffix(link, ownerSuffix)+suffix))
		}
	}
	return err
}
