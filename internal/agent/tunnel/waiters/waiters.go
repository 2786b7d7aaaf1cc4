// Package waiters tells a program that is at work from one that waits for its socket. TCP shows both as silence.
// See journal/bugs/clients/a-slow-serial-server-fails-a-block.md.
package waiters

//go:generate sh -c "go tool bpf2go -target bpfel -output-stem programs bpf waiters.bpf.c -- -mcpu=v3 -Wall -Werror -I/usr/include/$(uname -m)-linux-gnu"

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"sync"

	"github.com/cilium/ebpf"
)

const ethernetHeader = 14

// loaded lasts as long as the process.
var loaded = sync.OnceValues(func() (objects bpfObjects, err error) {
	err = loadBpfObjects(&objects, nil)
	return objects, err
})

// None reports whether it is known that no thread is blocked on a socket, and that no epoll has it.
// Knowing that takes Linux with BTF, CAP_BPF, CAP_PERFMON and CAP_NET_ADMIN.
func None(local, peer netip.AddrPort) bool {
	objects, err := loaded()
	if err != nil {
		return false
	}
	question := slices.Concat(make([]byte, ethernetHeader), peer.Addr().Unmap().AsSlice(), local.Addr().Unmap().AsSlice())
	question = binary.BigEndian.AppendUint16(question, peer.Port())
	question = binary.BigEndian.AppendUint16(question, local.Port())
	answer, err := objects.HasNone.Run(&ebpf.RunOptions{Data: question})
	return err == nil && answer == 1
}
