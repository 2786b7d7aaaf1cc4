package clamp

import (
	"runtime"
	"unsafe"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"
)

// skbContext is the start of the kernel's struct __sk_buff.
type skbContext struct{ Len, PacketType, Mark uint32 }

// testRun is the kernel's argument to BPF_PROG_TEST_RUN.
type testRun struct {
	Program, Result  uint32
	SizeIn, SizeOut  uint32
	DataIn, DataOut  uint64
	Repeat, Duration uint32
	ContextSizeIn, _ uint32
	ContextIn, _     uint64
}

// run runs a program once on a packet with a mark, and leaves the program's changes in the packet.
//
// The call never blocks, so it does not tell Go's scheduler. The library's own Run does, and the scheduler's hand-over of
// the thread then took a sixth of a busy agent's time.
func run(program *ebpf.Program, packet []byte, mark uint32) error {
	context := &skbContext{Mark: mark}
	var pinner runtime.Pinner
	defer pinner.Unpin()
	pinner.Pin(context)
	pinner.Pin(&packet[0])
	data := uint64(uintptr(unsafe.Pointer(&packet[0])))
	request := testRun{
		Program: uint32(program.FD()),
		SizeIn:  uint32(len(packet)), SizeOut: uint32(len(packet)),
		DataIn: data, DataOut: data,
		ContextSizeIn: uint32(unsafe.Sizeof(*context)), ContextIn: uint64(uintptr(unsafe.Pointer(context))),
	}
	_, _, errno := unix.RawSyscall(unix.SYS_BPF, unix.BPF_PROG_TEST_RUN, uintptr(unsafe.Pointer(&request)), unsafe.Sizeof(request))
	if errno != 0 {
		return errno
	}
	return nil
}
