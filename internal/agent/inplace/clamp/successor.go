package clamp

import (
	"net"
	"path/filepath"

	"github.com/cilium/ebpf"
)

// An earlier agent's programs stay attached if their pins are hidden, as by a second mount of the BPF file system, and would hold
// the host at the floor. Detaching them takes CAP_SYS_ADMIN. So they get a notice, after which they leave every packet alone.
// Its half in the kernel is successor.h.

// giveNotice does that once on each interface, as soon as it is up.
func (k *Kernel) giveNotice() {
	for _, d := range k.devices {
		if device := d.now(); device.Flags&net.FlagUp != 0 && !d.hadNotice {
			frame := make([]byte, ethernetHeader+ipv6Header)
			d.hadNotice = run(k.loaded.Programs["give_notice"], frame, uint32(device.Index), 0) == nil
		}
	}
}

// areRetired reports whether the pinned programs have had a notice. What their maps hold is then out of date.
func areRetired(pins string) bool {
	agents, err := ebpf.LoadPinnedMap(filepath.Join(pins, "agents"), nil)
	if err != nil {
		return false
	}
	defer agents.Close()
	var agent bpfAgent
	return agents.Lookup(uint32(0), &agent) == nil && agent.Secret == [2]uint32{}
}
