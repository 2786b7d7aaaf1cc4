// Package external holds the connections of this host whose far end has no agent, such as an object store's.
//
// Nobody there asks for credit or gives any, so this host's kernel lowers the windows in both directions: in the ACKs that leave,
// for a download, and in those that arrive, for an upload. The agent deals in accounts, of which each Unix user has one in each
// cgroup and pod, and keeps nothing for a connection:
//
//	an ACK passes    the kernel widens the window from the account's credit, or else puts the connection into the account's queue
//	the core steps   an account with a queue waits at the gate as one flow, and what it is granted is dealt to its queue in turn
//	after the step   the kernel tells each of those senders of its wider window
//
// The programs are package clamp's guests, and outlive the agent as those do. They then pay windows from the same floor.
//
//	external.go     loading the programs, and their terms
//	list.go         the addresses that count as external
//	accounts.go     accounts, their queues and their bills
//
// The reasons are in journal/decisions/hosts-with-no-agent.md.
package external

//go:generate sh -c "go tool bpf2go -target bpfel -output-stem programs -type waiter -type tuple -type account_state -type purse bpf external.bpf.c -- -mcpu=v3 -Wall -Werror -I/usr/include/$(uname -m)-linux-gnu"

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/ringbuf"
	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

// pinPrefix starts the name of each of the package's own maps, and of the directory that names their layout.
const pinPrefix = "external_"

// releasedLayout is that of 0.4.0, whose accounts may have bytes to bill. This build's maps have each of its fields in the same
// place, and further ones only in its padding, for which zero is right.
const releasedLayout = pinPrefix + "layout_49a9827e68a0debf"

// A Kernel is the loaded programs. Its user calls it from one goroutine at a time, except where a method says otherwise.
type Kernel struct {
	host     *clamp.Kernel
	loaded   *ebpf.Collection
	serve    *ebpf.Program
	terms    *bpfTerms
	shared   []bpfAccount
	accounts map[uint32]*Account
	queued   []*Account // Each of these has a waiter on some side.
	ring     *ringbuf.Reader
	record   ringbuf.Record
	ringFile *os.File

	open     sync.RWMutex // Close waits for it. It guards the fields below against the calls that run beside others.
	mappings [][]byte
}

// Open loads the programs, with any maps that an earlier agent has pinned. They see no packet until Attach.
func Open(host *clamp.Kernel) (*Kernel, error) {
	k := &Kernel{host: host, accounts: map[uint32]*Account{}}
	err := k.load(host.Lodging())
	if err == nil {
		err = k.mapArrays()
	}
	if err == nil {
		err = k.openRing()
	}
	if err != nil {
		k.Close()
		return nil, err
	}
	k.serve = k.loaded.Programs["serve"]
	k.beginLife()
	return k, nil
}

func (k *Kernel) load(lodging clamp.Lodging) error {
	spec, err := loadBpf()
	if err != nil {
		return err
	}
	layout := filepath.Join(lodging.Pins, pinPrefix+clamp.LayoutName(spec))
	_ = os.Rename(filepath.Join(lodging.Pins, releasedLayout), layout) // Mostly there is none.
	if _, err := os.Stat(layout); err != nil {
		if err := errors.Join(removePins(lodging.Pins), os.Mkdir(layout, 0o700)); err != nil {
			return err
		}
	}
	for name, m := range spec.Maps {
		if given := lodging.Maps[name]; given != nil {
			m.ValueSize, m.MaxEntries, m.Flags = given.ValueSize(), given.MaxEntries(), given.Flags()
		} else if name != ".rodata" {
			m.Pinning = ebpf.PinByName
		}
	}
	for name, offset := range lodging.Offsets {
		if err := spec.Variables[name].Set(uint32(offset)); err != nil {
			return err
		}
	}
	k.loaded, err = ebpf.NewCollectionWithOptions(spec, ebpf.CollectionOptions{Maps: ebpf.MapOptions{PinPath: lodging.Pins}, MapReplacements: lodging.Maps})
	return err
}

func (k *Kernel) mapArrays() error {
	terms, memory, err := clamp.Share[bpfTerms](k.loaded.Maps["external_terms"])
	if err != nil {
		return err
	}
	k.terms, k.mappings = &terms[0], append(k.mappings, memory)
	k.shared, memory, err = clamp.Share[bpfAccount](k.loaded.Maps["external_accounts"])
	if err == nil {
		k.mappings = append(k.mappings, memory)
	}
	return err
}

// openRing has Go's own poller wait for the ring, and the library only read it.
func (k *Kernel) openRing() (err error) {
	waiters := k.loaded.Maps["external_waiters"]
	k.ring, err = ringbuf.NewReader(waiters)
	if err != nil {
		return err
	}
	k.ring.SetDeadline(time.Unix(1, 0))
	k.ringFile, err = clamp.Pollable(waiters)
	return err
}

// Attach puts the programs on the packets' path, in the place of any earlier ones.
func (k *Kernel) Attach() error {
	guests := clamp.Guests{}
	for _, name := range []string{"on_ingress", "on_egress", "on_ingress_ip", "on_egress_ip"} {
		guests[name] = k.loaded.DetachProgram(name)
	}
	return k.host.SetGuests(guests)
}

// IsLeft reports whether any agent's programs or maps are pinned.
func IsLeft(host *clamp.Kernel) bool { return len(pinsIn(host.Lodging().Pins)) > 0 }

// Remove takes any agent's programs off the packets' path. Each connection learns its true windows from the next ACKs.
func Remove(host *clamp.Kernel) error {
	return errors.Join(host.SetGuests(nil), removePins(host.Lodging().Pins))
}

func pinsIn(directory string) []string {
	pins, _ := filepath.Glob(filepath.Join(directory, pinPrefix+"*")) // Every other use of the directory fails likewise.
	return pins
}

func removePins(directory string) (err error) {
	for _, pin := range pinsIn(directory) {
		err = errors.Join(err, os.Remove(pin))
	}
	return err
}

// Heartbeat says that the agent deals windows until some time. From then on the kernel pays the floor's Port,
// less what it pays to other connections.
func (k *Kernel) Heartbeat(until coflow.Time, capacity coflow.Rate, floor lane.Floor) {
	atomic.StoreUint32(&k.terms.Rate, uint32(max(capacity.Over(time.Millisecond), 1)))
	atomic.StoreUint64(&k.terms.Floor, uint64(floor.Port))
	atomic.StoreUint64(&k.terms.Expires, uint64(until))
}

// Escaped returns how many connections have opened since the last call whose windows cannot be lowered. They are still billed.
func (k *Kernel) Escaped() uint32 { return atomic.SwapUint32(&k.terms.Escaped, 0) }

// Wait blocks until the kernel needs the agent to call Collect. It may run beside other calls, and returns io.EOF after Close.
func (k *Kernel) Wait() error {
	raw, err := k.ringFile.SyscallConn()
	if err == nil {
		err = raw.Read(func(uintptr) bool { return k.HasNews() })
	}
	if err != nil {
		return io.EOF
	}
	return nil
}

// HasNews reports whether Collect would find any. It may run beside other calls.
func (k *Kernel) HasNews() bool {
	k.open.RLock()
	defer k.open.RUnlock()
	return k.mappings != nil && k.ring.AvailableBytes() > 0
}

// Close leaves the programs at work. No Account may be used afterwards.
func (k *Kernel) Close() {
	if k.ringFile != nil {
		k.ringFile.Close()
	}
	k.open.Lock()
	defer k.open.Unlock()
	if k.ring != nil {
		k.ring.Close()
	}
	for _, memory := range k.mappings {
		_ = unix.Munmap(memory) // It fails only for memory that is not mapped.
	}
	k.mappings = nil
	if k.loaded != nil {
		k.loaded.Close()
	}
}
