package clamp

// Package external has programs of its own, which must be wherever these are: on each listed interface, and in each pod. They are
// guests here. They are attached, followed and removed with this package's, and their pins lie in the same directory.
//
// A new agent keeps its predecessor's guests until it is given others, so that no packet passes in between.
// Lock order: path.attaching guards the guests.

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"

	"github.com/shufflefair/shufflefair/internal/sys/packethook"
)

const guestPrefix = "guest_"

// Guests have the names of the programs beside which they run, such as on_ingress.
type Guests map[string]*ebpf.Program

func (g Guests) close() {
	for _, program := range g {
		program.Close()
	}
}

// A Lodging is what guests may use.
type Lodging struct {
	Pins string
	// Maps are "slot_numbers", whose keys are the connections that are held here, "cluster", "agents" and those of caps.h.
	Maps map[string]*ebpf.Map
	// Offsets say where the value of "agents" has its fields. The secret is 0 once the programs have retired. The floor's tally
	// and its total are those of the egress port, and the ingress port's lie one stride further on.
	Offsets map[string]uintptr
}

// Lodging may run beside other calls.
func (k *Kernel) Lodging() Lodging {
	maps := map[string]*ebpf.Map{}
	for _, name := range append([]string{"slot_numbers", "cluster", "agents"}, capMaps...) {
		maps[name] = k.loaded.Maps[name]
	}
	return Lodging{Pins: k.pins, Maps: maps, Offsets: map[string]uintptr{
		"secret_at":    unsafe.Offsetof(k.agent.Secret),
		"unheld_at":    unsafe.Offsetof(k.agent.Floor) + unsafe.Offsetof(k.agent.Floor.Unheld),
		"tally_at":     unsafe.Offsetof(k.agent.FloorPorts) + unsafe.Offsetof(k.agent.FloorPorts[0].Tally),
		"paid_at":      unsafe.Offsetof(k.agent.FloorPorts) + unsafe.Offsetof(k.agent.FloorPorts[0].Paid),
		"floor_stride": unsafe.Sizeof(k.agent.FloorPorts[0]),
	}}
}

// SetGuests replaces the guests, which the Kernel then owns. Pods get them in the next FollowPods. It may run beside other calls.
func (k *Kernel) SetGuests(guests Guests) (err error) {
	k.attaching.Lock()
	defer k.attaching.Unlock()
	for _, pin := range k.guestPins() {
		err = errors.Join(err, os.Remove(pin))
	}
	for name, program := range guests {
		err = errors.Join(err, program.Pin(filepath.Join(k.pins, guestPrefix+name)))
	}
	k.guests.close()
	k.guests = guests
	for _, p := range k.Pods() {
		p.hasOldGuests, p.lookAt = true, time.Time{}
	}
	failure := k.attach()
	k.detached = failure != nil
	return errors.Join(err, failure)
}

func (k *Kernel) guestPins() []string {
	pins, _ := filepath.Glob(filepath.Join(k.pins, guestPrefix+"*")) // Every other use of the directory fails likewise.
	return pins
}

func (k *Kernel) inheritGuests() {
	k.guests = Guests{}
	for _, pin := range k.guestPins() {
		if program, err := ebpf.LoadPinnedProgram(pin, nil); err == nil {
			k.guests[strings.TrimPrefix(filepath.Base(pin), guestPrefix)] = program
		}
	}
}

// withGuest adds a hook to some others, and that of any guest beside it.
func (k *Kernel) withGuest(hooks []packethook.Hook, name string, own packethook.Hook) []packethook.Hook {
	guest := own
	guest.Program, guest.Pin, guest.Ally = k.guests[name], own.Pin+"_guest", own.Pin
	if guest.Program == nil {
		return append(hooks, own)
	}
	own.Ally = guest.Pin
	return append(hooks, guest, own)
}

// PodOf finds a namespace by its cookie. The host's own is the nil pod. It may run beside other calls.
func (k *Kernel) PodOf(namespace uint64) (pod *Pod, found bool) {
	pod = k.pods.withCookie(namespace)
	return pod, pod != nil || namespace == k.namespace
}

// Run runs a guest's program on a packet, as if that had come from one of the pod's interfaces.
func (p *Pod) Run(program *ebpf.Program, packet []byte, from int) error {
	return p.Enter(func() error { return run(program, packet, 0, from) })
}

// Share maps a guest's array into this process's memory, until the caller unmaps that.
func Share[T any](array *ebpf.Map) (values []T, memory []byte, err error) {
	var k Kernel
	if values, err = share[T](&k, array); err != nil {
		return nil, nil, err
	}
	return values, k.mappings[0], nil
}

// LayoutName is the same for two objects only if they lay their maps out alike.
func LayoutName(spec *ebpf.CollectionSpec) string { return layoutName(spec) }
