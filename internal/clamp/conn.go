package clamp

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net"

	"github.com/cilium/ebpf"
)

// Why a connection cannot be adopted.
var (
	ErrNoSocket = errors.New("no such connection")
	ErrFull     = errors.New("the kernel's table of connections is full")
)

// leastStanding lets a small request out whole.
const leastStanding = 4096

// A Conn is a connection that the kernel watches.
type Conn struct {
	Tuple
	Number uint32 // Wait tells of the connection by this.

	kernel *Kernel
	slot   *slot
	device *net.Interface // It is nil if the connection's address has left the attached interfaces.
}

// Inherit returns the connections that an earlier process has left. Call it once, before any Adopt.
func (k *Kernel) Inherit() ([]*Conn, error) {
	var conns []*Conn
	var key tuple
	var number uint32
	taken := make([]bool, len(k.slots))
	entries := k.loaded.Maps["slot_numbers"].Iterate()
	for entries.Next(&key, &number) {
		c := &Conn{Tuple: key.parse(), Number: number, kernel: k, slot: &k.slots[number]}
		c.device, _ = k.interfaceOf(c.Local.Addr())
		conns = append(conns, c)
		taken[number] = true
	}
	for number := range k.slots {
		if !taken[number] {
			k.free = append(k.free, uint32(number))
		}
	}
	return conns, entries.Err()
}

// Adopt starts to watch a connected socket. An earlier Conn with the same addresses must be Gone.
func (k *Kernel) Adopt(t Tuple) (*Conn, error) {
	device, err := k.interfaceOf(t.Local.Addr())
	if err != nil {
		return nil, err
	}
	if len(k.free) == 0 {
		return nil, ErrFull
	}
	c := &Conn{Tuple: t, Number: k.free[0], kernel: k, slot: &k.slots[k.free[0]], device: device}
	*c.slot = slot{}
	info, err := c.inspect()
	if err != nil {
		return nil, err
	}
	c.slot.Out.Scale = info.OutScale
	c.slot.In.Scale = info.InScale
	c.slot.Standing = max(leastStanding, info.MSS+1<<max(info.OutScale, info.InScale))
	c.slot.In.Limit.Store(uint32(info.RcvNxt))
	c.SetNote(nil)
	err = k.loaded.Maps["slot_numbers"].Put(t.key(), c.Number)
	if err != nil {
		return nil, err
	}
	k.free = k.free[1:]
	c.Refresh() // Packets may have passed before the kernel knew the slot.
	return c, nil
}

// Free stops watching the connection.
func (c *Conn) Free() {
	var number uint32
	numbers := c.kernel.loaded.Maps["slot_numbers"]
	if numbers.Lookup(c.key(), &number) == nil && number == c.Number {
		_ = numbers.Delete(c.key()) // It was there just now.
	}
	c.SetNote(nil)
	c.kernel.free = append(c.kernel.free, c.Number)
}

// skbContext is the start of the kernel's struct __sk_buff.
type skbContext struct{ Len, PacketType, Mark uint32 }

func (c *Conn) inspect() (info socketInfo, err error) {
	info.Tuple = c.key()
	packet, _ := binary.Append(make([]byte, ethernetHeader), binary.NativeEndian, info) // Its size is fixed.
	_, err = c.kernel.loaded.Programs["inspect"].Run(&ebpf.RunOptions{Data: packet, DataOut: packet, Context: skbContext{Mark: c.Number}})
	if err == nil {
		_, err = binary.Decode(packet[ethernetHeader:], binary.NativeEndian, &info)
	}
	if err == nil && info.Found == 0 {
		err = fmt.Errorf("%w from %v", ErrNoSocket, c.Tuple)
	}
	return info, err
}

// Refresh looks at the socket itself. Otherwise State is as old as the connection's last packet.
func (c *Conn) Refresh() {
	if !Events(c.slot.Events.Load()).Has(Gone) {
		_, _ = c.inspect() // A missing socket shows as Gone, and after any other error the state is merely old.
	}
}

// A State is how far a connection has come. Written and Received leave out the FIN, which Sent and Acked count.
type State struct {
	Events
	Written, Sent, Acked Seq
	Edge                 Seq // The peer has room up to here.
	Received, Read       Seq
}

// State costs no system call.
func (c *Conn) State() State {
	events := Events(c.slot.Events.Load()) // The kernel sets an event after the numbers that go with it.
	ackAndEdge := c.slot.AckAndEdge.Load()
	s := State{
		Events:   events,
		Written:  Seq(c.slot.Written.Load()),
		Sent:     Seq(c.slot.Sent.Load()),
		Acked:    Seq(ackAndEdge),
		Edge:     Seq(ackAndEdge >> 32),
		Received: Seq(c.slot.PeerSeq.Load()),
		Read:     Seq(c.slot.Read.Load()),
	}
	if events.Has(FinSeen) {
		s.Received--
	}
	return s
}

// Standing is the least window through which the connection's next write is sure to be seen.
func (c *Conn) Standing() int { return int(c.slot.Standing) }

// SetMode takes effect with the next ACK.
func (c *Conn) SetMode(m Mode) { c.slot.Mode.Store(uint32(m)) }

// LimitSending takes effect with the next ACK that arrives.
func (c *Conn) LimitSending(upTo Seq) { c.slot.Out.Limit.Store(uint32(upTo)) }

// LimitReceiving takes effect with the next ACK that leaves.
func (c *Conn) LimitReceiving(upTo Seq) { c.slot.In.Limit.Store(uint32(upTo)) }

// Arm has Wait tell of the connection once: at its next event, or when a packet shows bytes written beyond billed.
func (c *Conn) Arm(billed Seq) {
	c.slot.Billed.Store(uint32(billed))
	c.slot.Armed.Store(1)
}

// SetNote keeps some text with the connection, for the process that inherits it. An empty note takes no room.
func (c *Conn) SetNote(text []byte) error {
	var n note
	notes := c.kernel.loaded.Maps["notes"]
	switch {
	case len(text) == 0:
		_ = notes.Delete(c.Number) // There may be none.
		return nil
	case copy(n[:], text) < len(text):
		return fmt.Errorf("a note of %d bytes is too long", len(text))
	}
	return notes.Put(c.Number, n[:])
}

// Note returns what SetNote was given.
func (c *Conn) Note() []byte {
	text, _ := c.kernel.loaded.Maps["notes"].LookupBytes(c.Number) // A note that cannot be read is none.
	return bytes.TrimRight(text, "\x00")
}
