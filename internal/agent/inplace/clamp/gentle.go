package clamp

import (
	"math"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/features"
	"github.com/cilium/ebpf/link"
)

// This file attaches the program of gentle.h. Without it all segments are held at the interface, which costs only speed.

const gentleProgram = "hold_gently"

func dropGentleHoldIfUnsupported(spec *ebpf.CollectionSpec) {
	if features.HaveProgramType(ebpf.Netfilter) != nil {
		delete(spec.Programs, gentleProgram)
	}
}

// gentleHolds are the program's links in one namespace. They have no pins, since it needs a living agent.
type gentleHolds []link.Link

// attachGentleHolds does that in the caller's namespace.
func (k *Kernel) attachGentleHolds() (holds gentleHolds) {
	program := k.loaded.Programs[gentleProgram]
	if program == nil {
		return nil
	}
	for _, family := range []link.NetfilterProtocolFamily{link.NetfilterProtoIPv4, link.NetfilterProtoIPv6} {
		const beforeConntrack = math.MinInt16
		options := link.NetfilterOptions{Program: program, ProtocolFamily: family, Hook: link.NetfilterInetLocalOut, Priority: beforeConntrack}
		if attached, err := link.AttachNetfilter(options); err == nil {
			holds = append(holds, attached)
		}
	}
	return holds
}

func (holds gentleHolds) close() {
	for _, attached := range holds {
		attached.Close()
	}
}
