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

	"github.com/shufflefair/shufflefair/internal/ops/config"
)

const (
	// sharedMemory is a file system in memory that every Linux machine has. A container has one of its own.
	sharedMemory = "/dev/shm"
	// ownerSuffix ends the name of a link beside each ledger, which leads to its host's credentials.
	ownerSuffix = ".owner"
	// findingsSuffix ends that of the survivor's findings.
	findingsSuffix = ".findings"
)

// A memory is a place for a host's ledger that outlives the agent and its disk, but not the machine's boot.
type memory struct {
	path     string
	identity string
}

// findMemory prefers the socket's directory, which outlives a container too, if that is in memory and apart from the data.
func findMemory(node *config.Node[config.Host]) (memory, error) {
	place, _ := filepath.Abs(filepath.Dir(node.Paths.Socket))
	if !isInMemory(place) || sameDevice(place, node.Paths.Data) {
		place = sharedMemory
	}
	if !isInMemory(place) {
		return memory{}, fmt.Errorf("neither %s nor the socket's directory is a tmpfs: pass a --socket under /run", sharedMemory)
	}
	dir := filepath.Join(place, fmt.Sprint("shufflefair-", os.Geteuid()))
	if err := makePrivate(dir); err != nil {
		return memory{}, err
	}
	tidyMemoryOnce.Do(func() { tidyMemory(dir) })
	credentials, _ := filepath.Abs(cmp.Or(node.Paths.Credentials, node.Paths.Data))
	name := sha256.Sum256(fmt.Appendf(nil, "%s %d %s", node.Trust.Identity().Cluster, node.Self.Number, credentials))
	path := filepath.Join(dir, fmt.Sprintf("%s-%x", ledgerName, name[:12]))
	_ = os.Symlink(credentials, path+ownerSuffix) // Without the link the ledger is never tidied away.
	return memory{path, path + " " + bootID()}, nil
}

// makePrivate makes a directory, or makes sure that no other user can have written to it.
func makePrivate(dir string) error {
	if err := os.Mkdir(dir, 0o700); !errors.Is(err, fs.ErrExist) {
		return err
	}
	info, err := os.Lstat(dir)
	if err == nil && (info.Mode() != fs.ModeDir|0o700 || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid()) {
		err = fmt.Errorf("%s is not this user's private directory: remove it", dir)
	}
	return err
}

func sameDevice(a, b string) bool {
	var first, second syscall.Stat_t
	return syscall.Stat(a, &first) == nil && syscall.Stat(b, &second) == nil && first.Dev == second.Dev
}

var tidyMemoryOnce sync.Once

// tidyMemory removes the ledgers of hosts whose credentials have left this machine. A mistake can only fail coflows.
func tidyMemory(dir string) {
	for _, link := range ownerLinks(dir) {
		if _, err := os.Stat(link); errors.Is(err, fs.ErrNotExist) {
			_ = removeLedger(link) // Another agent may have been quicker.
		}
	}
}

// ForgetMemory does what a reboot would to the ledgers in /dev/shm of this user's agents whose credentials are under dir.
func ForgetMemory(dir string) error {
	dir, err := filepath.Abs(dir)
	for _, link := range ownerLinks(filepath.Join(sharedMemory, fmt.Sprint("shufflefair-", os.Geteuid()))) {
		if owner, _ := os.Readlink(link); strings.HasPrefix(owner+"/", dir+"/") {
			err = errors.Join(err, removeLedger(link))
		}
	}
	return err
}

func ownerLinks(dir string) []string {
	links, _ := filepath.Glob(filepath.Join(dir, "*"+ownerSuffix))
	return links
}

func removeLedger(link string) error {
	path := strings.TrimSuffix(link, ownerSuffix)
	return errors.Join(os.RemoveAll(path), os.RemoveAll(path+findingsSuffix), os.RemoveAll(link))
}
