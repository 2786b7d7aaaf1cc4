package clamp

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// ErrNoSocket says that the host has no socket with a connection's addresses.
var ErrNoSocket = errors.New("no such connection")

// stride mirrors clamp.bpf.c.
const stride = 12289

// A slot that the kernel has taken is ready when its handshake ends, or after this long if that never does.
const handshakeTime = time.Second

// searchedInterfaces bounds the search for a socket. A host's own interfaces come before those of its containers.
const searchedInterfaces = 16

// A Conn is a connection that the kernel watches.
type Conn struct {
	Tuple
	Number uint32 // Wait tells of the connection by this.

	kernel *Kernel
	slot   *slot
}

// Find returns the connection in a slot that the kernel or an earlier process has taken. It returns each one once.
func (k *Kernel) Find(number uint32) *Conn {
	s := &k.slots[number]
	if k.known[number] || s.Taken.Load() == 0 || s.Tuple == (tuple{}) {
		return nil
	}
	if s.Standing == 0 && clock.Now() < time.Duration(s.In.FloorPaidAt)+handshakeTime {
		return nil
	}
	k.known[number] = true
	return &Conn{Tuple: s.Tuple.parse(), Number: number, kernel: k, slot: s}
}

// FindAll is Find for every slot.
func (k *Kernel) FindAll() (conns []*Conn) {
	for number := range k.slots {
		if c := k.Find(uint32(number)); c != nil {
			conns = append(conns, c)
		}
	}
	return conns
}

// Adopt starts to watch a connected socket, unless the kernel has intercepted it. An earlier Conn with the same addresses
// must be Gone. If the connection cannot be held, the error is or wraps an Obstacle, and nothing has touched it.
func (k *Kernel) Adopt(t Tuple) (*Conn, error) {
	var number uint32
	numbers := k.loaded.Maps["slot_numbers"]
	if numbers.Lookup(t.key(), &number) == nil {
		if intercepted := k.Find(number); intercepted != nil {
			return intercepted, nil
		}
	}
	number, err := k.takeSlot()
	if err != nil {
		return nil, err
	}
	c := &Conn{Tuple: t, Number: number, kernel: k, slot: &k.slots[number]}
	c.slot.Tuple = t.key()
	info, err := c.search()
	if err == nil {
		err = c.Obstacle()
	}
	if err == nil {
		c.slot.In.Limit.Store(uint32(info.RcvNxt))
		err = numbers.Put(t.key(), number)
	}
	if err == nil { // Packets may have passed, or the connection may have ended, before the kernel knew the slot.
		_, err = c.inspect()
	}
	if err != nil {
		c.Free()
		return nil, err
	}
	return c, nil
}

// takeSlot goes round the table, so that no packet still has the slot's last connection in hand.
func (k *Kernel) takeSlot() (number uint32, err error) {
	for range k.slots {
		number = k.heartbeat.NextSlot.Add(1) * stride % uint32(len(k.slots))
		s := &k.slots[number]
		if s.Taken.CompareAndSwap(0, 1) {
			k.known[number] = true
			s.Out = window{}
			s.In = window{}
			s.Standing = 0
			s.Events.Store(0)
			s.ReceiveWindow.Store(0)
			s.Bypassed = 0
			s.Mode.Store(uint32(Watched))
			return number, nil
		}
	}
	return 0, NoSlot
}

// Free stops watching the connection.
func (c *Conn) Free() {
	var number uint32
	numbers := c.kernel.loaded.Maps["slot_numbers"]
	if numbers.Lookup(c.key(), &number) == nil && number == c.Number {
		_ = numbers.Delete(c.key()) // It was there just now.
	}
	c.kernel.known[c.Number] = false
	c.slot.Generation.Add(1)
	c.slot.Tuple = tuple{}
	c.slot.Taken.Store(0)
}

// search is the first inspect. It tries the attached interfaces, and then the others.
func (c *Conn) search() (info socketInfo, err error) {
	var candidates []net.Interface
	for _, d := range c.kernel.devices {
		candidates = append(candidates, d.now())
	}
	all := *c.kernel.all.Load()
	for _, device := range append(candidates, all[:min(len(all), searchedInterfaces)]...) {
		c.slot.Interface.Store(uint32(device.Index))
		info, err = c.inspect()
		if err == nil {
			break
		}
	}
	return info, err
}

func (c *Conn) inspect() (info socketInfo, err error) {
	if Events(c.slot.Events.Load()).Has(Gone) { // Its addresses may be another connection's by now.
		return info, fmt.Errorf("%w from %v", ErrNoSocket, c.Tuple)
	}
	info.Tuple = c.key()
	packet, _ := binary.Append(make([]byte, ethernetHeader), binary.NativeEndian, info) // Its size is fixed.
	// A socket that is bound to an interface is found only by a packet from there.
	err = run(c.kernel.loaded.Programs["inspect"], packet, c.Number, int(c.slot.Interface.Load()))
	if errors.Is(err, unix.ENODEV) {
		err = run(c.kernel.loaded.Programs["inspect"], packet, c.Number, 0)
	}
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
		_, _ = c.inspect() // After an error the state is merely old.
	}
}

// Expected returns the first byte that the socket lacks. Unlike State's Received, it never lies beyond a gap.
func (c *Conn) Expected() (next Seq, found bool) {
	info, err := c.inspect()
	return info.RcvNxt, err == nil
}

// A State is how far a connection has come. Written and Received leave out the FIN, which Sent and Acked count.
type State struct {
	Events
	Written, Sent, Acked Seq
	Edge                 Seq // The peer has room up to here.
	Received, Read       Seq
	// These are about how many bytes Acked and Received stand for. They tell how often those have wrapped around.
	AckedTotal, ReceivedTotal int64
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

		AckedTotal:    c.slot.AckedTotal.Load(),
		ReceivedTotal: c.slot.ReceivedTotal.Load(),
	}
	if events.Has(FinSeen) {
		s.Received--
	}
	return s
}

// RequestWindow is SegmentWindow, or enough for a short request if that is more.
func (c *Conn) RequestWindow() int { return int(c.slot.Standing) }

// SegmentWindow is the least window through which the connection's next write is sure to be seen.
func (c *Conn) SegmentWindow() int { return int(c.slot.MSS) + c.WindowUnit() }

// HasOnlyTail reports whether the unsent bytes are less than a segment.
func (c *Conn) HasOnlyTail(s State) bool { return s.Written.Since(s.Sent) < int(c.slot.MSS) }

// WindowUnit is the step in which windows are expressed.
func (c *Conn) WindowUnit() int { return 1 << max(c.slot.Out.Scale, c.slot.In.Scale) }

// HasLargeUnit reports whether one unit of the send window holds a segment.
func (c *Conn) HasLargeUnit() bool { return 1<<c.slot.Out.Scale >= c.slot.MSS }

// LeastSendable returns what a sender with a backlog needs in order to send with its next probe, and to send at once.
func (c *Conn) LeastSendable(side coflow.Side) (withProbe, atOnce int) {
	unit := 1 << c.slot.Out.Scale
	if side == coflow.Ingress {
		unit = 1 << c.slot.In.Scale
	}
	mss := int(c.slot.MSS)
	return min(unit, mss), (mss + unit - 1) / unit * unit
}

// LetsSend reports whether a limit would let TCP send at once. TCP sends only whole segments or all that it has, and
// the window is rounded down to its unit unless the limit covers all.
func (c *Conn) LetsSend(limit Seq, s State) bool {
	next := min(int(c.slot.MSS), s.Written.Since(s.Sent))
	if s.Written.Since(limit) > 0 {
		limit = s.Acked.Plus(limit.Since(s.Acked) >> c.slot.Out.Scale << c.slot.Out.Scale)
	}
	return limit.Since(s.Sent) >= next && s.Edge.Since(s.Sent) >= next
}

// User owns a connection that was Intercepted.
func (c *Conn) User() uint32 { return c.slot.User }

// Intercept has an adopted connection pass for one that the kernel has Intercepted, also with the next agent.
func (c *Conn) Intercept(user uint32) {
	c.slot.User = user
	c.slot.Events.Or(uint32(Intercepted))
}

// IsHeld reports whether the kernel has held a segment back since the last Widen or Narrow.
func (c *Conn) IsHeld() bool { return c.slot.Out.Held.Load()&heldBytes != 0 }

// OwesAck reports whether the peer lacks an ACK, because the segment that had it was held back.
func (c *Conn) OwesAck() bool { return c.slot.Out.Held.Load()&heldAck != 0 }

// SetMode takes effect with the next ACK.
func (c *Conn) SetMode(m Mode) { c.slot.Mode.Store(uint32(m)) }

// LimitSending holds further bytes back at once. TCP learns of it with the next ACK that arrives.
func (c *Conn) LimitSending(upTo Seq) { c.slot.Out.Limit.Store(uint32(upTo)) }

// LimitReceiving takes effect with the next ACK that leaves.
func (c *Conn) LimitReceiving(upTo Seq) { c.slot.In.Limit.Store(uint32(upTo)) }

// Arm has Wait tell of the connection once: at its next event, or when a packet shows bytes written beyond requested.
func (c *Conn) Arm(requested Seq) {
	c.slot.Requested.Store(uint32(requested))
	c.slot.Armed.Store(1)
}

// WindowReopened reports whether the peer may still take the socket's receive window for zero.
func (c *Conn) WindowReopened() bool { return c.slot.ReceiveWindow.Load() == windowReopened }
