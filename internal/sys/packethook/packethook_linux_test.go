package packethook

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

const (
	passOn  = -1
	keepOut = 0 // No later program sees the packet.
	drop    = 2
)

// A bench is a thread with network and mount namespaces of its own, and a hook on loopback.
type bench struct {
	*testing.T
	pins string
	hook Hook
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (b *bench) check(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func newBench(t *testing.T, m mechanism) *bench {
	b := &bench{T: t, pins: t.TempDir()}
	runtime.LockOSThread() // The thread ends with the test.
	if err := unix.Unshare(unix.CLONE_NEWNET | unix.CLONE_NEWNS); err != nil {
		testenv.Missing(t, errors.New("attaching a program needs root"))
	}
	b.check(unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
	b.check(unix.Mount("bpf", b.pins, "bpf", 0, ""))
	usual := available
	available = func() mechanism { return m }
	t.Cleanup(func() {
		available = usual
		b.check(unix.Unmount(b.pins, unix.MNT_DETACH))
	})
	b.check(netlink.LinkSetUp(must(netlink.LinkByName("lo"))))
	b.hook = b.newHook("own", drop)
	return b
}

func eachMechanism(t *testing.T, test func(*bench)) {
	t.Run("tc", func(t *testing.T) { test(newBench(t, tc{})) })
	if hasTCX() {
		t.Run("tcx", func(t *testing.T) { test(newBench(t, tcx{})) })
	}
}

func (b *bench) newHook(pin string, verdict int32) Hook {
	program := must(ebpf.NewProgram(&ebpf.ProgramSpec{Type: ebpf.SchedCLS, Instructions: asm.Instructions{asm.Mov.Imm(asm.R0, verdict), asm.Return()}}))
	b.Cleanup(func() { program.Close() })
	return Hook{Device: *must(net.InterfaceByName("lo")), Egress: true, Program: program, Pin: filepath.Join(b.pins, pin)}
}

// drops reports whether a packet that leaves by loopback is dropped.
func (b *bench) drops() bool {
	fd := must(unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0))
	defer unix.Close(fd)
	return errors.Is(unix.Sendto(fd, make([]byte, 64), 0, &unix.SockaddrLinklayer{Ifindex: b.hook.Device.Index}), unix.ENOBUFS)
}

// eventually allows for the kernel's letting go of things a little later.
func (b *bench) eventually(what string, holds func() bool) {
	b.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			b.Fatalf("it never came about that %s", what)
		}
	}
}

func TestAProgramRunsForAsLongAsItsPinLasts(t *testing.T) {
	eachMechanism(t, func(b *bench) {
		for range 2 {
			b.check(b.newHook("own", passOn).Attach())
			if b.drops() {
				b.Fatal("a packet was dropped before any program could do that")
			}
			b.check(b.hook.Attach())
			if !b.drops() {
				b.Fatal("the second program has not replaced the first")
			}
			b.check(os.Remove(b.hook.Pin))
			b.eventually("the program stops", func() bool { return !b.drops() })
			if _, err := b.hook.InFront(); !errors.Is(err, ErrDetached) {
				b.Errorf("got %v, want %v", err, ErrDetached)
			}
		}
		b.check(errors.Join(b.hook.Attach(), Remove(b.hook.Pin)))
		if left := must(b.hook.filters()); len(left) > 0 {
			b.Errorf("these filters are left: %v", left)
		}
	})
}

func TestAnotherToolsProgramIsOvertakenAndKept(t *testing.T) {
	eachMechanism(t, func(b *bench) {
		other := b.newHook("other", keepOut)
		b.check(errors.Join(b.hook.Attach(), other.Attach()))
		if b.drops() || len(must(b.hook.InFront())) != 1 {
			b.Fatal("the newer program is not seen to be in front")
		}
		b.check(b.hook.AttachFirst())
		if !b.drops() || len(must(b.hook.InFront())) != 0 || len(must(other.InFront())) != 1 {
			b.Error("the two have not changed places")
		}
		b.check(Remove(b.hook.Pin))
		b.eventually("only the other is left", func() bool { return len(must(other.InFront())) == 0 })
	})
}

func TestAPinOutlivesItsInterface(t *testing.T) {
	eachMechanism(t, func(b *bench) {
		bridge := &netlink.Bridge{LinkAttrs: netlink.LinkAttrs{Name: "brief"}}
		b.check(netlink.LinkAdd(bridge))
		brief := b.newHook("brief", passOn)
		brief.Device = *must(net.InterfaceByName(bridge.Name))
		b.check(errors.Join(b.hook.Attach(), brief.Attach()))
		pins := []string{b.hook.Pin, brief.Pin}
		if orphans := Orphans(pins); len(orphans) > 0 {
			b.Errorf("%v pass for orphans", orphans)
		}
		b.check(netlink.LinkDel(bridge))
		b.eventually("its pin is an orphan", func() bool { return slices.Equal(Orphans(pins), pins[1:]) })
	})
}

func TestAFilterOfAnotherProtocolKeepsItsPriority(t *testing.T) {
	b := newBench(t, tc{})
	other := &netlink.BpfFilter{Fd: b.newHook("other", passOn).Program.FD(), DirectAction: true}
	other.FilterAttrs = netlink.FilterAttrs{LinkIndex: b.hook.Device.Index, Parent: b.hook.parent(), Priority: 1, Protocol: unix.ETH_P_IP}
	b.check(errors.Join(b.hook.addQdisc(), netlink.FilterAdd(other), b.hook.Attach()))
	if !b.drops() || len(must(b.hook.InFront())) != 0 {
		t.Error("the program does not run, or would overtake the other for ever")
	}
}

func TestAQdiscForOneDirectionIsRefused(t *testing.T) {
	b := newBench(t, tc{})
	b.check(netlink.QdiscAdd(&netlink.Ingress{QdiscAttrs: netlink.QdiscAttrs{LinkIndex: b.hook.Device.Index, Parent: netlink.HANDLE_INGRESS}}))
	if err := b.hook.Attach(); err == nil || !strings.Contains(err.Error(), "clsact") {
		t.Errorf("got %v, want the advice to use clsact", err)
	}
}
