package record

import (
	"bufio"
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/trace"
)

// Replay passes on the events of all files under dir, in order of time. A file that was cut short ends in a GateLost
// or an AppLost. It stops at the first error from visit.
func Replay(dir string, visit func(coflow.Host, *trace.Event) error) error {
	paths, err := find(dir, eventsSuffix)
	if err != nil {
		return err
	}
	var queue readers
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		r, err := newReader(path, file)
		if err == nil {
			err = r.next()
		}
		if err == nil {
			heap.Push(&queue, r)
		} else if err != io.EOF {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	for len(queue) > 0 {
		r := queue[0]
		if err = visit(r.host, &r.event); err == nil {
			err = r.next()
		}
		switch err {
		case nil:
			heap.Fix(&queue, 0)
		case io.EOF:
			heap.Pop(&queue)
		default:
			return fmt.Errorf("%s: %w", r.path, err)
		}
	}
	return nil
}

// A reader holds the next event of one file.
type reader struct {
	path  string
	in    *bufio.Reader
	host  coflow.Host
	lost  trace.Kind
	event trace.Event
	ended bool
}

// newReader returns io.EOF for an empty file, which a process leaves if it is killed as it starts.
func newReader(path string, from io.Reader) (*reader, error) {
	r := &reader{path: path, in: bufio.NewReaderSize(from, 16<<10)}
	head := make([]byte, len(magic)+1)
	if _, err := io.ReadFull(r.in, head); err != nil {
		return nil, err
	}
	r.lost = trace.Kind(head[len(magic)])
	host, err := binary.ReadUvarint(r.in)
	if err != nil || string(head[:len(magic)]) != magic || r.lost != GateLost && r.lost != AppLost || host > math.MaxUint32 {
		return nil, errors.New("not a file of events, or one of another version")
	}
	r.host = coflow.Host(host)
	return r, nil
}

func (r *reader) next() error {
	if r.ended {
		return io.EOF
	}
	err := r.decode()
	switch {
	case err == io.EOF || err == io.ErrUnexpectedEOF:
		r.event = trace.Event{At: r.event.At, Kind: r.lost}
		r.ended = true
		return nil
	case r.ended:
		return io.EOF
	}
	return err
}

// decode changes r.event only if it has read a whole one.
func (r *reader) decode() error {
	head, err := r.in.ReadByte()
	if err != nil {
		return err
	}
	if head == endMark {
		r.ended = true
		return nil
	}
	e := trace.Event{Kind: trace.Kind(head & 0x7f), Side: coflow.Side(head >> 7)}
	if e.Kind < trace.Started || e.Kind > trace.SentEarlier && e.Kind < Opened || e.Kind > ReceiverQuit {
		return fmt.Errorf("unknown kind of event %d after time %v", e.Kind, r.event.At)
	}
	delta, err := binary.ReadVarint(r.in)
	number := func() (n uint64) {
		if err == nil {
			n, err = binary.ReadUvarint(r.in)
		}
		return n
	}
	e.At = r.event.At + coflow.Time(delta)
	if hasTerms(e.Kind) {
		e.Until = coflow.Time(number())
		e.Rate = coflow.Rate(math.Float64frombits(number()))
		e.Slice = math.Float64frombits(number())
	} else {
		e.Flow = coflow.FlowKey{Coflow: coflow.ID(number()), Flow: coflow.FlowID(number()), Attempt: uint32(number())}
		e.Peer = coflow.Host(number())
		e.Offset = coflow.Bytes(number())
		e.Bytes = coflow.Bytes(number())
	}
	if err != nil {
		return err
	}
	if e.Offset < 0 || e.Bytes < 0 {
		return fmt.Errorf("a negative count of bytes at time %v", e.At)
	}
	r.event = e
	return nil
}

// readers is a heap by the time of the next event.
type readers []*reader

func (q readers) Len() int           { return len(q) }
func (q readers) Less(i, j int) bool { return q[i].event.At < q[j].event.At }
func (q readers) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *readers) Push(r any)        { *q = append(*q, r.(*reader)) }

func (q *readers) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
