package registry

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
)

// version opens every command and snapshot. To add a field, raise it and code the field only since that version, so
// that logs, snapshots and backups of earlier versions can still be read.
const version = 2

var errMalformed = errors.New("malformed registry data")

// A coder either writes values to buf or reads them from it. Each type is laid out by one function that serves both
// ways, so its encoder and decoder cannot disagree. Writing never stores through the pointers.
type coder struct {
	buf     []byte
	reading bool
	format  uint64 // the version of what is in buf
	err     error  // the first; from then on nothing is left to read
}

func (c *coder) fail(err error) {
	if c.buf = nil; c.err == nil {
		c.err = err
	}
}

func (c *coder) version() {
	c.format = version
	number(c, &c.format)
	if c.format == 0 || c.format > version {
		c.fail(fmt.Errorf("registry data has version %d, and this build reads up to version %d: upgrade it", c.format, version))
	}
}

// since reports whether the data has the fields that came with version v.
func (c *coder) since(v uint64) bool { return c.format >= v }

// finish returns what went wrong in reading, counting bytes left over.
func (c *coder) finish() error {
	if len(c.buf) > 0 {
		c.fail(errMalformed)
	}
	return c.err
}

func number[N ~int | ~int64 | ~uint8 | ~uint32 | ~uint64](c *coder, n *N) {
	if !c.reading {
		c.buf = binary.AppendUvarint(c.buf, uint64(*n))
		return
	}
	v, size := binary.Uvarint(c.buf)
	if size <= 0 || uint64(N(v)) != v {
		c.fail(errMalformed)
		return
	}
	*n, c.buf = N(v), c.buf[size:]
}

// fraction reverses the bytes, which makes round numbers short.
func fraction[F ~float64](c *coder, f *F) {
	v := bits.ReverseBytes64(math.Float64bits(float64(*f)))
	if number(c, &v); c.reading {
		*f = F(math.Float64frombits(bits.ReverseBytes64(v)))
	}
}

func (c *coder) flag(b *bool) {
	var v uint8
	if *b {
		v = 1
	}
	if number(c, &v); c.reading {
		*b = v != 0
	}
}

// length codes a count of things that each take a byte or more, so a forged one cannot claim much memory.
func (c *coder) length(n int) int {
	if number(c, &n); c.reading && (n < 0 || n > len(c.buf)) {
		c.fail(errMalformed)
		return 0
	}
	return n
}

func (c *coder) text(s *string) {
	if n := c.length(len(*s)); c.reading {
		*s, c.buf = string(c.buf[:n]), c.buf[n:]
	} else {
		c.buf = append(c.buf, *s...)
	}
}

func (c *coder) token(t *TokenHash) {
	switch {
	case !c.reading:
		c.buf = append(c.buf, t[:]...)
	case len(c.buf) < len(t):
		c.fail(errMalformed)
	default:
		c.buf = c.buf[copy(t[:], c.buf):]
	}
}

func list[S ~[]E, E any](c *coder, s *S, each func(*coder, *E)) {
	if n := c.length(len(*s)); c.reading && n > 0 {
		*s = make(S, n)
	}
	for i := range *s {
		each(c, &(*s)[i])
	}
}

func optional[T any](c *coder, p **T, code func(*coder, *T)) {
	present := *p != nil
	if c.flag(&present); !present {
		return
	}
	if c.reading {
		*p = new(T)
	}
	code(c, *p)
}
