package tunnel

import (
	"log/slog"
	"net"
	"sync"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"
)

// callers notes which user has sent each recent SYN over the loopback interface. A socket that is reset vanishes at once,
// and only this can then show that it was another user's, so that nothing of the owner's is lost.
//
// It takes Linux 6.6, CAP_BPF and CAP_NET_ADMIN. The kernel removes its program when the agent exits.
type callers struct {
	once  sync.Once
	users *ebpf.Map // by a SYN's ports and sequence number; nil if nothing is noted
	link  link.Link
}

const (
	maxCallers = 1 << 14
	synKeySize = 8
)

func (c *callers) start(log *slog.Logger) {
	c.once.Do(func() {
		if err := c.attach(); err != nil {
			log.Info("cannot note who connects to tunnels, so another user's connection that is reset at once can fail a coflow", "error", err)
		}
	})
}

func (c *callers) attach() error {
	users, err := ebpf.NewMap(&ebpf.MapSpec{Name: "callers", Type: ebpf.LRUHash, KeySize: synKeySize, ValueSize: 4, MaxEntries: maxCallers})
	if err != nil {
		return err
	}
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{Name: "note_callers", Type: ebpf.SchedCLS, Instructions: noteCallers(users), License: "Apache-2.0"})
	if err == nil {
		defer program.Close()
		c.link, err = link.AttachTCX(link.TCXOptions{Interface: loopbackIndex, Program: program, Attach: ebpf.AttachTCXEgress})
	}
	if err != nil {
		users.Close()
		return err
	}
	c.users = users
	return nil
}

func (c *callers) close() {
	c.once.Do(func() {})
	if c.users != nil {
		c.link.Close()
		c.users.Close()
	}
}

// userOf follows start, and uses up savedSYN.
func (c *callers) userOf(conn *net.TCPConn) (user uint32, noted bool) {
	syn := savedSYN(conn)
	noted = c.users != nil && syn != nil && c.users.Lookup(syn[:synKeySize], &user) == nil
	return user, noted
}

// noteCallers is the kernel's program. It lets every packet pass.
func noteCallers(users *ebpf.Map) asm.Instructions {
	const (
		packet, scratch    = asm.R6, asm.R7
		header, user       = -16, -20 // on the stack
		ethernetHeader     = 14
		protocol4, next6   = 9, 6 // in the IP header
		flags, synAck, syn = 13, 0x12, 0x02
		passOn             = -1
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
	program := asm.Instructions{asm.Mov.Reg(packet, asm.R1), asm.Mov.Imm(asm.R2, ethernetHeader)}
	program = append(program, loadHeader...)
	program = append(program,
		asm.LoadMem(asm.R2, asm.RFP, header, asm.Byte),
		asm.LoadMem(scratch, asm.RFP, header+protocol4, asm.Byte),
		asm.JLT.Imm(asm.R2, 6<<4, "ipv4"),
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
		asm.Mov.Reg(asm.R1, packet),
		asm.FnGetSocketUid.Call(),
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
