package agent

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/shufflefair/shufflefair/internal/ops/config"
)

const (
	// sharedMemory is a file system in memory that every Linux machine has. A container has one of its own.
	sharedMemory = "/dev/shm"
	// runtimeDir is the one that the agent's systemd unit makes. Unlike sharedMemory, tenants cannot fill it.
	runtimeDir = "/run/shufflefair"
	// ownerSuffix ends the name of a link beside each ledger, which leads to its host's credentials.
	ownerSuffix = ".owner"
	// hostSuffix ends that of a link whose text is the same for all ledgers of one host.
	hostSuffix = ".host"
	// findingsSuffix ends that of the survivor's findings.
	findingsSuffix = ".findings"
	// acksSuffix ends that of the copy of acknowledgements and marks, and draftSuffix follows while it is written anew.
	acksSuffix  = ".acks"
	draftSuffix = ".draft"
)

// A memory is a place for a host's ledger that outlives the agent and its disk, but not the machine's boot.
type memory struct {
	path     string
	identity string
	device   uint64
	rivals   []string // the paths of the host's other ledgers
}

// choosePlace prefers the socket's directory, which outlives a container too, and then a runtime directory of this user's.
// Either must be in memory and apart from the data.
func choosePlace(socketDir, runtime, data string) string {
	suits := func(dir string) bool { return isInMemory(dir) && !sameDevice(dir, data) }
	var info syscall.Stat_t
	switch {
	case suits(socketDir):
		return socketDir
	case suits(runtime) && syscall.Stat(runtime, &info) == nil && int(info.Uid) == os.Geteuid():
		return runtime
	}
	return sharedMemory
}

func findMemory(node *config.Node[config.Host]) (memory, error) {
	socketDir, _ := filepath.Abs(filepath.Dir(node.Paths.Socket))
	place := choosePlace(socketDir, runtimeDir, node.Paths.Data)
	if !isInMemory(place) {
		return memory{}, fmt.Errorf("neither %s nor the socket's directory is a writable tmpfs: pass a --socket under /run", sharedMemory)
	}
	dir, err := makePrivate(place)
	if err != nil {
		return memory{}, err
	}
	tidyMemoryOnce.Do(func() { tidyMemory(dir) })
	credentials, _ := filepath.Abs(cmp.Or(node.Paths.Credentials, node.Paths.Data))
	name := sha256.Sum256(fmt.Appendf(nil, "%s %d %s", node.Trust.Identity().Cluster, node.Self.Number, credentials))
	path := filepath.Join(dir, fmt.Sprintf("%s-%x", ledgerName, name[:12]))
	_ = os.Symlink(credentials, path+ownerSuffix) // Without the link the ledger is never tidied away.
	own := []string{path}
	if place == socketDir && place != sharedMemory {
		own = append(own, leaveTrace(path, credentials)...)
	}
	return memory{path, path + " " + bootID(), deviceOf(dir), findRivals(node, own, privateDirs(socketDir, runtimeDir, sharedMemory))}, nil
}

// leaveTrace notes in sharedMemory, where every agent looks, that there is a ledger elsewhere. It returns the note's path, if any.
func leaveTrace(ledger, credentials string) []string {
	dir, err := makePrivate(sharedMemory)
	if err != nil {
		return nil
	}
	name := sha256.Sum256([]byte(ledger))
	path := filepath.Join(dir, fmt.Sprintf("elsewhere-%x", name[:12]))
	_ = os.Symlink(credentials, path+ownerSuffix) // It may be there already.
	return []string{path}
}

// findRivals marks a ledger and its trace as a host's, and returns the others with that mark. An agent keeps another ledger if its
// socket or its credentials are elsewhere, and whichever of the two was not in use has grown old. The mark outlasts a move and a rotation.
func findRivals(node *config.Node[config.Host], own, dirs []string) (rivals []string) {
	markOf := func(host string, cluster []byte) string {
		return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%d %s %s", node.Self.Number, host, cluster)))
	}
	mark := markOf(node.Self.Name, node.Trust.Lineage())
	formerMark := markOf(node.Self.Address, node.Trust.Roots()) // Earlier builds leave this one.
	for _, path := range own {
		_ = os.Remove(path + hostSuffix)
		_ = os.Symlink(mark, path+hostSuffix) // If there is no room for this, there is none for a ledger.
	}
	for _, other := range ledgersIn(dirs) {
		isOther := func(path string) bool { return sameFile(other+hostSuffix, path+hostSuffix) }
		if text, _ := os.Readlink(other + hostSuffix); (text == mark || text == formerMark) && !slices.ContainsFunc(own, isOther) {
			rivals = append(rivals, other)
		}
	}
	return rivals
}

func privateName() string { return fmt.Sprint("shufflefair-", os.Geteuid()) }

// privateDirs returns this user's directories of ledgers in some places, to which no other user can have written.
func privateDirs(places ...string) (dirs []string) {
	name := privateName()
	for _, place := range places {
		entries, _ := os.ReadDir(place)
		for _, e := range entries {
			if !e.IsDir() || !strings.HasPrefix(e.Name()+".", name+".") {
				continue
			}
			if info, err := e.Info(); err == nil && info.Mode().Perm() == 0o700 && int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid() {
				dirs = append(dirs, filepath.Join(place, e.Name()))
			}
		}
	}
	return dirs
}

// makePrivate returns the first of those, and makes one if there is none. Any user can take the usual name in /dev/shm.
func makePrivate(place string) (dir string, err error) {
	if len(privateDirs(place)) == 0 {
		err = os.Mkdir(filepath.Join(place, privateName()), 0o700)
	}
	if errors.Is(err, fs.ErrExist) && len(privateDirs(place)) == 0 {
		_, err = os.MkdirTemp(place, privateName()+".")
	}
	if dirs := privateDirs(place); len(dirs) > 0 {
		return dirs[0], nil
	}
	return "", cmp.Or(err, fmt.Errorf("no directory in %s is private to this user", place))
}

func sameFile(a, b string) bool {
	first, _ := os.Lstat(a)
	second, _ := os.Lstat(b)
	return os.SameFile(first, second)
}

// deviceOf returns 0 if it cannot tell.
func deviceOf(path string) uint64 {
	var info syscall.Stat_t
	_ = syscall.Stat(path, &info)
	return uint64(info.Dev)
}

func sameDevice(a, b string) bool {
	var first, second syscall.Stat_t
	return syscall.Stat(a, &first) == nil && syscall.Stat(b, &second) == nil && first.Dev == second.Dev
}

var tidyMemoryOnce sync.Once

// tidyMemory removes the ledgers of hosts whose credentials have left this machine. A mistake can only fail coflows.
func tidyMemory(dir string) {
	for _, path := range ledgersIn([]string{dir}) {
		if _, err := os.Stat(path + ownerSuffix); errors.Is(err, fs.ErrNotExist) {
			_ = removeLedger(path) // Another agent may have been quicker.
		}
	}
}

// ForgetMemory does what a reboot would to the ledgers in /dev/shm of this user's agents whose credentials are under dir.
func ForgetMemory(dir string) error {
	dir, err := filepath.Abs(dir)
	for _, path := range ledgersIn(privateDirs(sharedMemory)) {
		if owner, _ := os.Readlink(path + ownerSuffix); strings.HasPrefix(owner+"/", dir+"/") {
			err = errors.Join(err, removeLedger(path))
		}
	}
	return err
}

func ledgersIn(dirs []string) (paths []string) {
	for _, dir := range dirs {
		entries, _ := os.ReadDir(dir)
		for _, e := range entries {
			if name, found := strings.CutSuffix(e.Name(), ownerSuffix); found {
				paths = append(paths, filepath.Join(dir, name))
			}
		}
	}
	return paths
}

func removeLedger(path string) (err error) {
	for _, suffix := range []string{"", findingsSuffix, acksSuffix, acksSuffix + draftSuffix, hostSuffix, ownerSuffix} {
		err = errors.Join(err, os.RemoveAll(path+suffix))
	}
	return err
}
