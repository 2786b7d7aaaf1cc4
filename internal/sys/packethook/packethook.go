// Package packethook puts a BPF program on the packets of an interface, in front of other tools' programs.
//
// The attachment belongs to a pin, which is a file on the BPF file system. It outlives the process that made it, and the
// program stops running when the pin is removed, by whatever means and from whatever network namespace.
//
// Linux 6.6 has links for that (tcx.go). On an older kernel a filter of tc does the same (tc_linux.go).
// Interfaces are those of the calling thread's network namespace. Calls for one pin must not overlap.
package packethook

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"

	"github.com/cilium/ebpf"
)

// A Hook is one direction of one interface, and the program that is to run there.
type Hook struct {
	Device  net.Interface
	Egress  bool
	Program *ebpf.Program // Its type is SchedCLS.
	Pin     string
	Ally    string // This is the pin of another program on the same hook, which may run in front.
}

// ErrDetached says that something else has taken the program off its hook.
var ErrDetached = errors.New("the program has been detached")

// A mechanism is one of the kernel's ways to attach a program.
type mechanism interface {
	replace(Hook) error // It fails unless the pin has a program on that hook.
	attachFirst(Hook) error
	inFront(Hook) ([]ebpf.ProgramID, error)
	orphans(pins []string) []string
}

var available = sync.OnceValue(func() mechanism {
	if hasTCX() {
		return tcx{}
	}
	return tc{}
})

// Attach replaces any program that the pin has on the hook, so that no packet passes between the two. Otherwise it is AttachFirst.
func (h Hook) Attach() error {
	if available().replace(h) == nil {
		return nil
	}
	return h.AttachFirst()
}

// AttachFirst puts the program in front of the others. If it was attached already, a few packets may miss it.
func (h Hook) AttachFirst() error {
	if err := available().attachFirst(h); err != nil {
		return fmt.Errorf("attaching to %s: %w", h.Device.Name, err)
	}
	return nil
}

// InFront returns the programs that get a packet before this one does, and that AttachFirst would overtake.
func (h Hook) InFront() ([]ebpf.ProgramID, error) {
	others, err := available().inFront(h)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", h.Device.Name, err)
	}
	return others, nil
}

// Orphans returns those of some pins whose interfaces no longer exist, in any namespace. It needs CAP_SYS_ADMIN.
func Orphans(pins []string) []string { return available().orphans(pins) }

// Remove deletes some pins, which need not all be hooks'. Unlike os.Remove, it leaves no idle filter in the caller's namespace.
func Remove(pins ...string) (err error) {
	deleteFilters(pins)
	for _, pin := range pins {
		detachLink(pin)
		err = errors.Join(err, os.Remove(pin))
	}
	return err
}
