package clamp

import (
	"encoding/binary"
	"math"

	"github.com/cilium/ebpf"
)

// A TCP learns of a window only from a segment. The methods in this file hand it one in the peer's name, which never
// leaves the host. They may run beside other calls. What they send can be lost like any segment, so they report nothing.

const (
	macLength      = 6
	ethernetHeader = 14
	tcpHeader      = 20
	protocolTCP    = 6
	hopLimit       = 64

	flagRST = 4
	flagACK = 16
)

type segment struct {
	seq, ack Seq
	flags    byte
	window   uint16
	payload  []byte
}

// lastAck is the peer's newest ACK, with its true window. The socket itself may not have got to that ACK yet, and would
// afterwards ignore the window in an older one.
func (c *Conn) lastAck() segment {
	s := c.State()
	units := max(s.Edge.Since(s.Acked), 0) >> c.slot.Out.Scale
	return segment{seq: Seq(c.slot.PeerSeq.Load()), ack: s.Acked, flags: flagACK, window: uint16(min(units, math.MaxUint16))}
}

// Widen makes a higher limit on sending take effect at once. TCP does its sending during the call.
func (c *Conn) Widen() { c.inject(c.lastAck()) }

// Narrow makes a lower limit on sending take effect at once. A repeated ACK can shrink a window only by closing it.
func (c *Conn) Narrow() {
	closing := c.lastAck()
	closing.window = 0
	c.inject(closing)
	c.Widen()
}

// Advertise makes a higher limit on receiving take effect at once. TCP answers a byte that it already has with an ACK,
// as it does a keep-alive.
func (c *Conn) Advertise() {
	info, err := c.inspect()
	if err == nil {
		s := c.lastAck()
		s.seq = info.RcvNxt - 1
		s.payload = []byte{0}
		c.inject(s)
	}
}

// Abort resets the connection at this end.
func (c *Conn) Abort() {
	info, err := c.inspect()
	if err == nil {
		c.inject(segment{seq: info.RcvNxt, flags: flagRST})
	}
}

func (c *Conn) inject(s segment) {
	if c.device == nil || c.State().Has(Gone) {
		return
	}
	packet := s.frame(c.Tuple, c.device.HardwareAddr)
	_, _ = c.kernel.loaded.Programs["inject"].Run(&ebpf.RunOptions{Data: packet, Context: skbContext{Mark: uint32(c.device.Index)}})
}

var network = binary.BigEndian

// frame builds the Ethernet frame in which the segment would come from the peer.
func (s segment) frame(t Tuple, mac []byte) []byte {
	length := tcpHeader + len(s.payload)
	b := append(make([]byte, 0, 80), mac...)
	b = append(b, make([]byte, macLength)...)
	if t.Local.Addr().Is4() {
		b = append(b, 0x08, 0x00, 0x45, 0, 0, byte(20+length), 0, 0, 0x40, 0, hopLimit, protocolTCP, 0, 0)
	} else {
		b = append(b, 0x86, 0xdd, 0x60, 0, 0, 0, 0, byte(length), protocolTCP, hopLimit)
	}
	addresses := len(b)
	b = append(b, t.Peer.Addr().AsSlice()...)
	b = append(b, t.Local.Addr().AsSlice()...)
	if t.Local.Addr().Is4() {
		network.PutUint16(b[addresses-2:], checksum(0, b[ethernetHeader:]))
	}

	tcp := len(b)
	b = network.AppendUint16(b, t.Peer.Port())
	b = network.AppendUint16(b, t.Local.Port())
	b = network.AppendUint32(b, uint32(s.seq))
	b = network.AppendUint32(b, uint32(s.ack))
	b = append(b, tcpHeader/4<<4, s.flags)
	b = network.AppendUint16(b, s.window)
	b = append(b, 0, 0, 0, 0)
	b = append(b, s.payload...)
	network.PutUint16(b[tcp+16:], checksum(uint32(protocolTCP+length), b[addresses:]))
	return b
}

// checksum is the Internet checksum of b, on top of a partial sum.
func checksum(sum uint32, b []byte) uint16 {
	for i, octet := range b {
		sum += uint32(octet) << (8 * (1 - i%2))
	}
	for sum > math.MaxUint16 {
		sum = sum>>16 + sum&math.MaxUint16
	}
	return ^uint16(sum)
}
