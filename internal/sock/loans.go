package sock

import (
	"encoding/binary"
	"math"

	"github.com/shufflefair/shufflefair/internal/rope"
)

// Between ends that share memory a payload travels as parts, each of them a place in the sender's arena and a length,
// in 4 bytes each. Bytes that are not in the arena have the place inline, and follow on the socket.
const (
	partHeader = 8
	inline     = math.MaxUint32
)

// Arena is the memory from which payload reaches the other end without a copy. It may be nil.
func (c *Conn) Arena() *rope.Arena { return c.lending }

// lend queues a payload, and returns how many lent bytes the other end has yet to hear of.
func (c *Conn) lend(payload *rope.Rope) (unclaimed int) {
	for payload != nil && payload.Len() > 0 {
		var header [partHeader]byte
		place, n, lent := c.lending.Lend(payload)
		binary.LittleEndian.PutUint32(header[:], inline)
		if lent {
			binary.LittleEndian.PutUint32(header[:], uint32(place))
		}
		binary.LittleEndian.PutUint32(header[4:], uint32(n))
		c.queue.Append(header[:])
		if !lent {
			var part rope.Rope
			payload.Share(&part, 0, n)
			part.MoveTo(&c.queue)
		}
		payload.Discard(n)
	}
	return c.lending.Unclaimed()
}

func (in *inbox) borrow(dst *rope.Rope, n int) error {
	for n > 0 {
		header, err := in.Next(partHeader)
		if err != nil {
			return err
		}
		place, length := binary.LittleEndian.Uint32(header), binary.LittleEndian.Uint32(header[4:])
		switch {
		case length == 0 || length > uint32(n):
			err = rope.ErrBadLoan
		case place == inline:
			err = in.NextRopeIn(nil, dst, int(length))
		default:
			in.bulky = false
			err = in.borrowing.Borrow(dst, int(place), int(length))
		}
		if err != nil {
			return err
		}
		n -= int(length)
	}
	return nil
}
