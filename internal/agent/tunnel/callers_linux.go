package tunnel

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"net"
	"sync"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/net/sock"
)

// callers notes the SYNs that other users send to a port. A socket that is reset vanishes at once, and only this can then
// show that it was another user's, so that nothing of the owner's is lost. After maxStrangers, it drops a port's further ones.
// No flood can therefore push a note out, or fill the port's backlog.
//
// It takes Linux 6.6, CAP_BPF and CAP_NET_ADMIN. The kernel removes its program when the agent exits.
type callers struct {
	mu      sync.Mutex
	program *ebpf.Program
	ports   *ebpf.Map // a guard for each portKey
	users   *ebpf.Map // by a stranger's SYN's ports and sequence number
	link    link.Link // nil until the first port
	warned  sync.Once
	failure error // why there is no program
}

const (
	maxStrangers = 16
	maxGuards    = 1 << 16
	maxCallers   = 1 << 14
	synKeySize   = 8
)

type portKey struct {
	Address [16]byte // One of IPv4 takes the first four.
	Port    [2]byte
	_       [2]byte
}

type guard struct{ Owner, Strangers uint32 }

// unavailable returns why this agent cannot note callers, or nil.
func (c *callers) unavailable() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.program == nil && c.failure == nil {
		c.failure = c.load()
	}
	return c.failure
}

func (c *callers) load() (err error) {
	c.users, err = ebpf.NewMap(&ebpf.MapSpec{Name: "callers", Type: ebpf.LRUHash, KeySize: synKeySize, ValueSize: 4, MaxEntries: maxCallers})
	if err != nil {
		return err
	}
	c.ports, err = ebpf.NewMap(&ebpf.MapSpec{
		Name: "guards", Type: ebpf.Hash, Flags: unix.BPF_F_NO_PREALLOC, MaxEntries: maxGuards,
		KeySize: uint32(binary.Size(portKey{})), ValueSize: uint32(binary.Size(guard{})),
	})
	if err != nil {
		return err
	}
	c.program, err = ebpf.NewProgram(&ebpf.ProgramSpec{Name: "note_callers", Type: ebpf.SchedCLS, Instructions: noteCallers(c.ports, c.users), License: "Apache-2.0"})
	if err != nil {
		return err
	}
	_, err = link.QueryPrograms(link.QueryOptions{Target: sock.LoopbackIndex, Attach: ebpf.AttachTCXEgress})
	if errors.Is(err, unix.EINVAL) {
		return errors.New("the kernel is older than Linux 6.6")
	}
	return nil
}

// guard notes a port's callers until the result is called, which must be before the port closes.
func (c *callers) guard(port *net.TCPAddr, owner uint32, log *slog.Logger) (end func()) {
	key := keyOf(port)
	err := c.attach()
	if err == nil {
		err = c.ports.Put(key, guard{Owner: owner})
	}
	if err != nil {
		c.warned.Do(func() {
			log.Info("cannot note who connects to tunnels, so another user's connection that is reset at once can fail a coflow", "error", err)
		})
		return func() {}
	}
	return sync.OnceFunc(func() { _ = c.ports.Delete(key) }) // It fails only once the map has been closed.
}

func keyOf(port *net.TCPAddr) (key portKey) {
	copy(key.Address[:], port.AddrPort().Addr().Unmap().AsSlice())
	binary.BigEndian.PutUint16(key.Port[:], uint16(port.Port))
	return key
}

func (c *callers) attach() error {
	if err := c.unavailable(); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	var err error
	if c.link == nil {
		c.link, err = link.AttachTCX(link.TCXOptions{Interface: sock.LoopbackIndex, Program: c.program, Attach: ebpf.AttachTCXEgress})
	}
	return err
}

func (c *callers) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.failure = net.ErrClosed
	if c.link != nil {
		c.link.Close()
	}
	c.program.Close() // These take nil.
	c.ports.Close()
	c.users.Close()
}

// strangerOf returns the user of a connection that is known to be no owner's. It uses up savedSYN.
func (c *callers) strangerOf(conn *net.TCPConn) (user uint32, noted bool) {
	syn := savedSYN(conn)
	noted = c.unavailable() == nil && syn != nil && c.users.Lookup(syn[:synKeySize], &user) == nil
	return user, noted
}

// noteCallers is the kernel's program.
func noteCallers(ports, users *ebpf.Map) asm.Instructions {
	const (
		packet, scratch        = asm.R6, asm.R7
		addressAt, addressSize = asm.R8, asm.R9 // the port's, in the packet
		header, key, user      = -16, -40, -44  // on the stack
		target4, target6       = 16, 24         // in the IP header
		targetPort             = 2              // in the TCP header
		owner, strangers       = 0, 4           // in a guard
		drop                   = 2
		ethernetHeader         = 14
		protocol4, next6       = 9, 6 // in the IP header
		flags, synAck, syn     = 13, 0x12, 0x02
		passOn                 = -1
	)
	// loadHeader copies 16 bytes to the stack, from the offset in R2.
	loadHeader := asm.Instructions{
		asm.Mov.Reg(asm.R1, packet),
		asm.Mov.Reg(asm.R3, asm.RFP),
		asm.Add.Imm(asm.R3, header),
		asm.Mov.Imm(asm.R4, -header),
		asm.FnSkbLoadBytes.Call(),
		asm.JNE.Imm(asm.R0, 0, "done"),
	}
	program := asm.Instructions{asm.Mov.Reg(packet, asm.R1), asm.Mov.Imm(scratch, 0)}
	for at := int16(key); at < 0; at += 8 { // Without CAP_PERFMON, even what a helper fills must have been written.
		program = append(program, asm.StoreMem(asm.RFP, at, scratch, asm.DWord))
	}
	program = append(program, asm.Mov.Imm(asm.R2, ethernetHeader))
	program = append(program, loadHeader...)
	program = append(program,
		asm.LoadMem(asm.R2, asm.RFP, header, asm.Byte),
		asm.LoadMem(scratch, asm.RFP, header+protocol4, asm.Byte),
		asm.Mov.Imm(addressAt, ethernetHeader+target4),
		asm.Mov.Imm(addressSize, net.IPv4len),
		asm.JLT.Imm(asm.R2, 6<<4, "ipv4"),
		asm.Mov.Imm(addressAt, ethernetHeader+target6),
		asm.Mov.Imm(addressSize, net.IPv6len),
		asm.LoadMem(scratch, asm.RFP, header+next6, asm.Byte),
		asm.Mov.Imm(asm.R2, ipv6Header/4),
		asm.And.Imm(asm.R2, 15).WithSymbol("ipv4"), // R2 is now the IP header's length in words.
		asm.JNE.Imm(scratch, unix.IPPROTO_TCP, "done"),
		asm.Mul.Imm(asm.R2, 4),
		asm.Add.Imm(asm.R2, ethernetHeader),
	)
	program = append(program, loadHeader...)
	return append(program,
		asm.LoadMem(scratch, asm.RFP, header+flags, asm.Byte),
		asm.And.Imm(scratch, synAck),
		asm.JNE.Imm(scratch, syn, "done"),

		// The SYN may be for a port that has a guard.
		asm.LoadMem(scratch, asm.RFP, header+targetPort, asm.Half),
		asm.StoreMem(asm.RFP, key+net.IPv6len, scratch, asm.Half),
		asm.Mov.Reg(asm.R1, packet),
		asm.Mov.Reg(asm.R2, addressAt),
		asm.Mov.Reg(asm.R3, asm.RFP),
		asm.Add.Imm(asm.R3, key),
		asm.Mov.Reg(asm.R4, addressSize),
		asm.FnSkbLoadBytes.Call(),
		asm.LoadMapPtr(asm.R1, ports.FD()),
		asm.Mov.Reg(asm.R2, asm.RFP),
		asm.Add.Imm(asm.R2, key),
		asm.FnMapLookupElem.Call(),
		asm.JEq.Imm(asm.R0, 0, "done"),
		asm.Mov.Reg(scratch, asm.R0),

		// Another user's SYN is noted, or else dropped.
		asm.Mov.Reg(asm.R1, packet),
		asm.FnGetSocketUid.Call(),
		asm.LoadMem(asm.R1, scratch, owner, asm.Word),
		asm.JEq.Reg32(asm.R0, asm.R1, "done"),
		asm.LoadMem(asm.R1, scratch, strangers, asm.Word),
		asm.JLT.Imm(asm.R1, maxStrangers, "note"),
		asm.Mov.Imm(asm.R0, drop),
		asm.Return(),
		asm.Add.Imm(asm.R1, 1).WithSymbol("note"),
		asm.StoreMem(scratch, strangers, asm.R1, asm.Word),
		asm.StoreMem(asm.RFP, user, asm.R0, asm.Word),
		asm.LoadMapPtr(asm.R1, users.FD()),
		asm.Mov.Reg(asm.R2, asm.RFP),
		asm.Add.Imm(asm.R2, header),
		asm.Mov.Reg(asm.R3, asm.RFP),
		asm.Add.Imm(asm.R3, user),
		asm.Mov.Imm(asm.R4, unix.BPF_ANY),
		asm.FnMapUpdateElem.Call(),
		asm.Mov.Imm(asm.R0, passOn).WithSymbol("done"),
		asm.Return(),
	)
}
