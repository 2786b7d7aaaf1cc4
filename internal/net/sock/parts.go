package sock

import (
	"encoding/binary"
	"math"

	"github.com/shufflefair/shufflefair/internal/net/bufchain"
)

// Between ends that share memory a payload travels as parts. Each part is an offset in the sender's arena and a length,
// 4 bytes each. For bytes that are not in the arena the offset is inline, and the bytes follow on the socket.
const (
	partHeader = 8
	inline     = math.MaxUint32
)

// Arena is the memory from which payload reaches the other end without a copy. It may be nil.
func (c *Conn) Arena() *bufchain.Arena { return c.lending }

// lend queues a payload, and returns how many lent bytes the other end has yet to hear of.
func (c *Conn) lend(payload *bufchain.Chain) (unclaimed int) {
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
			var part bufchain.Chain
			payload.Share(&part, 0, n)
			part.MoveTo(&c.queue)
		}
		payload.Discard(n)
	}
	return c.lending.Unclaimed()
}

func (r *reader) borrow(dst *bufchain.Chain, n int) error {
	for n > 0 {
		header, err := r.Next(partHeader)
		if err != nil {
			return err
		}
		place := binary.LittleEndian.Uint32(header)
		length := binary.LittleEndian.Uint32(header[4:])
		switch {
		case length == 0 || length > uint32(n):
			err = bufchain.ErrBadReference
		case place == inline:
			err = r.NextChainIn(nil, dst, int(length))
		default:
			r.bulky = false
			err = r.borrowing.Borrow(dst, int(place), int(length))
		}
		if err != nil {
			return err
		}
		n -= int(length)
	}
	return nil
}
