package packethook

import (
	"errors"
	"math"
	"runtime"
	"sync"
	"weak"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
)

// With tcx, the pin is that of a link.
type tcx struct{}

// hasTCX also reports true if the caller may not load a program, so that the error of its first attachment says so.
func hasTCX() bool {
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{Type: ebpf.SchedCLS, Instructions: asm.Instructions{asm.Mov.Imm(asm.R0, 0), asm.Return()}})
	if err != nil {
		return true
	}
	defer program.Close()
	const noInterface = math.MaxInt32
	_, err = link.AttachTCX(link.TCXOptions{Interface: noInterface, Program: program, Attach: ebpf.AttachTCXIngress})
	return !errors.Is(err, ebpf.ErrNotSupported)
}

func (h Hook) attachType() ebpf.AttachType {
	if h.Egress {
		return ebpf.AttachTCXEgress
	}
	return ebpf.AttachTCXIngress
}

func (tcx) replace(h Hook) error {
	old, err := link.LoadPinnedLink(h.Pin, nil)
	if err != nil {
		return err
	}
	defer old.Close()
	return old.Update(h.Program)
}

// attachFirst detaches the program if need be, since a hook takes it only once.
func (tcx) attachFirst(h Hook) error {
	if old, err := link.LoadPinnedLink(h.Pin, nil); err == nil {
		_ = errors.Join(old.Detach(), old.Unpin(), old.Close()) // If the link or its pin stays, the new one fails.
	}
	attached, err := link.AttachTCX(link.TCXOptions{Interface: h.Device.Index, Program: h.Program, Attach: h.attachType(), Anchor: link.Head()})
	if err != nil {
		return err
	}
	defer attached.Close()
	return attached.Pin(h.Pin)
}

func (tcx) inFront(h Hook) (others []ebpf.ProgramID, err error) {
	own, err := idOf(h.Program)
	if err != nil {
		return nil, err
	}
	attached, err := link.QueryPrograms(link.QueryOptions{Target: h.Device.Index, Attach: h.attachType()})
	if err != nil {
		return nil, err
	}
	for _, program := range attached.Programs {
		if program.ID == own {
			return others, nil
		}
		if program.ID != linkedProgram(h.Ally) {
			others = append(others, program.ID)
		}
	}
	return nil, ErrDetached
}

// programIDs spares each look at a hook the copy of all its program's instructions, which Info makes.
var programIDs sync.Map // from weak.Pointer[ebpf.Program] to ebpf.ProgramID

func idOf(program *ebpf.Program) (ebpf.ProgramID, error) {
	var key any = weak.Make(program)
	if id, isKnown := programIDs.Load(key); isKnown {
		return id.(ebpf.ProgramID), nil
	}
	info, err := program.Info()
	if err != nil {
		return 0, err
	}
	id, _ := info.ID() // Every kernel with tcx tells it.
	programIDs.Store(key, id)
	runtime.AddCleanup(program, programIDs.Delete, key)
	return id, nil
}

// detachLink does at once what the kernel does some time after a link's last pin has gone. Until then its program would pass for
// another tool's.
func detachLink(pin string) {
	if pinned, err := link.LoadPinnedLink(pin, nil); err == nil {
		_ = errors.Join(pinned.Detach(), pinned.Close()) // Not every kind of link can be detached.
	}
}

// linkedProgram returns 0 if there is no such link.
func linkedProgram(pin string) ebpf.ProgramID {
	pinned, err := link.LoadPinnedLink(pin, nil)
	if err != nil {
		return 0
	}
	defer pinned.Close()
	info, err := pinned.Info()
	if err != nil {
		return 0
	}
	return info.Program
}

func (tcx) orphans(pins []string) (orphans []string) {
	for _, pin := range pins {
		pinned, err := link.LoadPinnedLink(pin, nil)
		if err != nil {
			continue
		}
		if info, err := pinned.Info(); err == nil && info.TCX() != nil && info.TCX().Ifindex == 0 {
			orphans = append(orphans, pin)
		}
		pinned.Close()
	}
	return orphans
}
