package load

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

// PlainTCP is the Carrier that has no scheduler: each flow gets a TCP connection to itself, and the network sorts them
// out. It is given every advantage. There is nothing to register, connections are kept warm and reused, and a job
// knows that it is done the moment that its last receiver is.
//
// On a connection, chunks follow one another, each behind its length. A length of 0 or less is a mark, which the
// receiver answers with a byte.
type PlainTCP struct {
	connect func(src, dst coflow.Host) (sender, receiver net.Conn, err error)

	mu      sync.Mutex
	idle    map[[2]coflow.Host][]*tcpPair
	all     []*tcpPair
	meeting map[coflow.FlowKey]chan *tcpPair
	jobs    []chan error // by ID; each flow's receiver sends once
}

const (
	markEnd   = 0
	markAbort = -1
	markFlush = -2
)

type tcpPair struct {
	sender, receiver net.Conn
	in               *bufio.Reader
}

// NewPlainTCP makes a carrier for a Player of all hosts, with a first connection between each pair that the workload uses.
func NewPlainTCP(w *workload.Workload, connect func(src, dst coflow.Host) (sender, receiver net.Conn, err error)) (*PlainTCP, error) {
	t := &PlainTCP{connect: connect, idle: map[[2]coflow.Host][]*tcpPair{}, meeting: map[coflow.FlowKey]chan *tcpPair{}}
	for _, c := range w.Coflows {
		for _, f := range c.Flows {
			s := Stream{Src: f.Src, Dst: f.Dst}
			pair, err := t.borrow(s)
			if err != nil {
				t.Close()
				return nil, err
			}
			t.giveBack(s, pair)
		}
	}
	return t, nil
}

// Close breaks every connection, which is also how streams that are under way are stopped.
func (t *PlainTCP) Close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, pair := range t.all {
		pair.sender.Close()
		pair.receiver.Close()
	}
}

func (t *PlainTCP) borrow(s Stream) (*tcpPair, error) {
	route := [2]coflow.Host{s.Src, s.Dst}
	t.mu.Lock()
	if idle := t.idle[route]; len(idle) > 0 {
		defer t.mu.Unlock()
		t.idle[route] = idle[:len(idle)-1]
		return idle[len(idle)-1], nil
	}
	t.mu.Unlock()
	sender, receiver, err := t.connect(s.Src, s.Dst)
	if err != nil {
		return nil, err
	}
	pair := &tcpPair{sender, receiver, bufio.NewReaderSize(receiver, 32<<10)}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.all = append(t.all, pair)
	return pair, nil
}

func (t *PlainTCP) giveBack(s Stream, pair *tcpPair) {
	route := [2]coflow.Host{s.Src, s.Dst}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.idle[route] = append(t.idle[route], pair)
}

// meet gives both ends of a stream the same channel, whichever comes first.
func (t *PlainTCP) meet(key coflow.FlowKey) chan *tcpPair {
	t.mu.Lock()
	defer t.mu.Unlock()
	if place, ok := t.meeting[key]; ok {
		delete(t.meeting, key)
		return place
	}
	t.meeting[key] = make(chan *tcpPair, 1)
	return t.meeting[key]
}

func (t *PlainTCP) job(id coflow.ID) chan error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.jobs[id-1]
}

// Admit asks nobody.
func (t *PlainTCP) Admit(_ context.Context, c *workload.Coflow) (Admission, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.jobs = append(t.jobs, make(chan error, len(c.Flows)))
	return Admission{ID: coflow.ID(len(t.jobs))}, nil
}

// Finish waits for every flow's receiver.
func (t *PlainTCP) Finish(ctx context.Context, c *workload.Coflow, pass Admission) error {
	for range c.Flows {
		select {
		case err := <-t.job(pass.ID):
			if err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Abandon stands in for the flow that failed.
func (t *PlainTCP) Abandon(_ context.Context, _ *workload.Coflow, pass Admission) {
	select {
	case t.job(pass.ID) <- errors.New("one of its flows failed"):
	default:
	}
}

// Send takes a connection, and hands its far end to the receiver.
func (t *PlainTCP) Send(_ context.Context, s Stream) (Sender, error) {
	pair, err := t.borrow(s)
	if err != nil {
		return nil, err
	}
	t.meet(s.Key) <- pair
	return tcpSender{pair.sender, func() { t.giveBack(s, pair) }}, nil
}

// Receive reads chunks up to a mark that ends the stream.
func (t *PlainTCP) Receive(ctx context.Context, s Stream, to io.Writer) (err error) {
	var pair *tcpPair
	select {
	case pair = <-t.meet(s.Key):
	case <-ctx.Done():
		return ctx.Err()
	}
	for err == nil {
		var length int32
		if err = binary.Read(pair.in, binary.BigEndian, &length); err != nil {
			break
		}
		if length > 0 {
			err = pair.pass(int(length), to)
			continue
		}
		if length == markEnd {
			t.job(s.Key.Coflow) <- nil
		}
		if _, err = pair.receiver.Write([]byte{0}); length == markAbort {
			return errors.New("the sender aborted")
		} else if length == markEnd {
			break
		}
	}
	return err
}

// pass hands bytes on as they come, from the connection's own buffer.
func (p *tcpPair) pass(n int, to io.Writer) error {
	for n > 0 {
		if _, err := p.in.Peek(1); err != nil {
			return err
		}
		got, _ := p.in.Peek(min(n, p.in.Buffered()))
		if _, err := to.Write(got); err != nil {
			return err
		}
		passed, _ := p.in.Discard(len(got))
		n -= passed
	}
	return nil
}

type tcpSender struct {
	conn    net.Conn
	release func()
}

func (s tcpSender) Write(p []byte) (int, error) {
	_, err := (&net.Buffers{binary.BigEndian.AppendUint32(nil, uint32(len(p))), p}).WriteTo(s.conn)
	return len(p), err
}

func (s tcpSender) mark(mark int32) error {
	err := binary.Write(s.conn, binary.BigEndian, mark)
	if err == nil {
		_, err = s.conn.Read(make([]byte, 1))
	}
	if err == nil && mark != markFlush {
		s.release()
	}
	return err
}

func (s tcpSender) Flush() error { return s.mark(markFlush) }
func (s tcpSender) Close() error { return s.mark(markEnd) }
func (s tcpSender) Abort(string) { _ = s.mark(markAbort) }
