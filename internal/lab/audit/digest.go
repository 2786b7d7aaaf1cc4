package audit

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/report"
)

// A digest is all that the merge needs of one host.
type digest struct {
	host coflow.Host
	grid time.Duration

	capacity, floor, payload tally
	staleness                report.Histogram
	excess                   []excessWindow // in order of time
	late                     []lateCredit   // all that was spent within the excess windows, in order of time
	leased                   []leasedTerms  // in order of time
	starts                   []coflow.Time  // of its agents, in order

	blind    spans       // when the gates' events are missing
	observed spans       // when the promises that need enforcement were suspended
	appLost  coflow.Time // from when the applications' may be, or coflow.Never
	sends    []*sending
	receives []*receiving
}

const (
	digestSuffix = ".digest"
	digestMagic  = "shufflefair digest 7\n"
	maxDigest    = 1 << 30
)

func (d *digest) encode() []byte {
	var c codec
	d.code(&c)
	var out bytes.Buffer
	zipped := gzip.NewWriter(&out)
	// Writing to memory cannot fail. Each column gets a block, and so a Huffman code, of its own.
	_, _ = zipped.Write([]byte(digestMagic))
	for _, column := range c.columns {
		_, _ = zipped.Write(append(binary.AppendUvarint(nil, uint64(len(column))), column...))
		_ = zipped.Flush()
	}
	_ = zipped.Close()
	return out.Bytes()
}

var errDigest = errors.New("not a digest, or one of another version or run")

func readDigest(r io.Reader, hosts int) (*digest, error) {
	zipped, err := gzip.NewReader(r)
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(io.LimitReader(zipped, maxDigest))
	if err != nil {
		return nil, err
	}
	return decodeDigest(text, hosts)
}

func decodeDigest(text []byte, hosts int) (*digest, error) {
	text, ok := bytes.CutPrefix(text, []byte(digestMagic))
	c := codec{reading: true, failed: !ok}
	for i := range c.columns {
		length, size := binary.Uvarint(text)
		if size <= 0 || length > uint64(len(text)-size) {
			return nil, errDigest
		}
		c.columns[i] = text[size:][:length]
		text = text[size:][length:]
	}
	d := new(digest)
	d.code(&c)
	stray := func(s *sending) bool { return int(s.to) >= hosts }
	knownGrid := d.grid == fineGrid || d.grid == coarseGrid || d.grid == compactGrid
	if c.failed || int(d.host) >= hosts || slices.ContainsFunc(d.sends, stray) || !knownGrid {
		return nil, errDigest
	}
	return d, nil
}

// code lists a digest's fields, for writing and for reading alike.
func (d *digest) code(c *codec) {
	number(c, smalls, &d.host)
	number(c, sizes, &d.grid)
	for _, t := range []*tally{&d.capacity, &d.floor, &d.payload} {
		t.code(c)
	}
	for i := range d.staleness {
		number(c, smalls, &d.staleness[i])
	}
	list(c, &d.excess, func(s *excessWindow) {
		c.time(&s.at)
		number(c, sizes, &s.prompt)
		number(c, sizes, &s.capacity)
	})
	list(c, &d.late, func(l *lateCredit) {
		c.span(&l.span)
		number(c, names, &l.sender)
		number(c, sizes, &l.bytes)
	})
	list(c, &d.leased, func(l *leasedTerms) {
		c.span(&l.span)
		number(c, sizes, &l.capacity)
		number(c, sizes, &l.slice)
	})
	list(c, &d.starts, c.time)
	list(c, &d.blind, c.span)
	list(c, &d.observed, c.span)
	c.time(&d.appLost)
	list(c, &d.sends, func(s **sending) { made(s).code(c) })
	list(c, &d.receives, func(r **receiving) { made(r).code(c) })
}

func (t *tally) code(c *codec) {
	worst := math.Float64bits(t.worst)
	number(c, sizes, &worst)
	t.worst = math.Float64frombits(worst)
	number(c, sizes, &t.checked)
	number(c, sizes, &t.broken)
	list(c, &t.examples, func(v *violation) {
		c.time(&v.at)
		what := []byte(v.what)
		list(c, &what, func(b *byte) { number(c, smalls, b) })
		v.what = string(what)
	})
}

func (s *sending) code(c *codec) {
	c.begin(&s.key, &s.lifetime)
	number(c, names, &s.to)
	c.flag(&s.paced)
	c.curve(&s.ready)
	list(c, &s.waits, func(w *wait) {
		c.span(&w.span)
		c.flag(&w.flickers)
		number(c, sizes, &w.base)
		relative(c, sizes, &w.top, s.ready.total)
	})
	c.curve(&s.sent)
	c.time(&s.ended)
	c.time(&s.quit)
	relative(c, sizes, &s.size, s.ready.total)
}

func (r *receiving) code(c *codec) {
	c.begin(&r.key, &r.lifetime)
	c.curve(&r.taken)
	c.time(&r.ended)
	c.time(&r.quit)
	list(c, &r.reading, func(x *span) {
		relative(c, smalls, &x.from, r.opened)
		relative(c, smalls, &x.to, r.ended)
	})
}

// A codec keeps numbers as varints, in columns of like ones, since those compress best.
type codec struct {
	columns         [columns][]byte
	reading, failed bool
	now, opened     coflow.Time // the last time, and the last flow's first
	key             coflow.FlowKey
}

const (
	smalls = iota
	names
	times
	ticks
	sizes
	columns
)

type integer interface {
	~int | ~int64 | ~uint8 | ~uint32 | ~uint64
}

func number[T integer](c *codec, column int, p *T) { relative(c, column, p, 0) }

func relative[T integer](c *codec, column int, p *T, base T) {
	if !c.reading {
		c.columns[column] = binary.AppendVarint(c.columns[column], int64(*p-base))
		return
	}
	n, size := binary.Varint(c.columns[column])
	if size <= 0 {
		c.failed = true
		return
	}
	*p = base + T(n)
	c.columns[column] = c.columns[column][size:]
}

func list[S ~[]T, T any](c *codec, items *S, each func(*T)) {
	n := len(*items)
	number(c, smalls, &n)
	for i := 0; i < n && !c.failed; i++ {
		if c.reading {
			*items = append(*items, *new(T))
		}
		each(&(*items)[i])
	}
}

func made[T any](p **T) *T {
	if *p == nil {
		*p = new(T)
	}
	return *p
}

func (c *codec) flag(p *bool) {
	var n uint8
	if *p {
		n = 1
	}
	number(c, smalls, &n)
	*p = n != 0
}

func (c *codec) time(p *coflow.Time) {
	never := *p == coflow.Never
	c.flag(&never)
	if never {
		*p = coflow.Never
		return
	}
	gap := *p - c.now
	unit := coflow.Time(1)
	coarse := gap%Grain == 0
	c.flag(&coarse)
	if coarse {
		unit = Grain
	}
	gap /= unit
	number(c, times, &gap)
	*p = c.now + gap*unit
	c.now = *p
	c.failed = c.failed || *p < always || *p > coflow.Never
}

func (c *codec) span(x *span) {
	c.time(&x.from)
	c.time(&x.to)
}

func (c *codec) begin(key *coflow.FlowKey, l *lifetime) {
	relative(c, names, &key.Coflow, c.key.Coflow)
	number(c, names, &key.Flow)
	number(c, smalls, &key.Attempt)
	c.now = c.opened
	c.time(&l.opened)
	c.flag(&l.clean)
	c.key = *key
	c.opened = c.now
}

func (c *codec) curve(v *curve) {
	marks := slices.Collect(v.marks())
	end := floor(c.now, tick)
	list(c, &marks, func(m *mark) {
		gap := (m.from - end) / tick
		length := (m.to - m.from) / tick
		number(c, ticks, &gap)
		number(c, ticks, &length)
		number(c, sizes, &m.bytes)
		m.from = end + gap*tick
		m.to = m.from + length*tick
		end = m.to
		c.failed = c.failed || length <= 0 || m.bytes <= 0
		if c.reading {
			v.pack()
			v.newest = mark{span{m.from, m.to - 1}, m.bytes}
			v.total = v.total + m.bytes
		}
	})
	if len(marks) > 0 {
		c.now = end
		c.time(&v.newest.to)
	}
}
