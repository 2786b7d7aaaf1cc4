package load

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

// Connect makes both ends of a connection between two hosts.
type Connect func(src, dst coflow.Host) (sender, receiver net.Conn, err error)

// A tcpPool lends each flow a connection to itself, and keeps that warm for the next, as an engine's shuffle does.
//
// On a connection, chunks follow one another, each behind its length. A length of 0 or less is a mark, which the
// receiver answers with a byte.
type tcpPool struct {
	connect Connect

	mu      sync.Mutex
	idle    map[[2]coflow.Host][]*tcpPair
	all     []*tcpPair // It only grows.
	meeting map[coflow.FlowKey]chan *tcpPair
	jobs    map[coflow.ID]chan error // Each flow's receiver sends once.
}

const (
	markEnd   = 0
	markAbort = -1
	markFlush = -2
)

type tcpPair struct {
	hosts            [2]coflow.Host // The index is a coflow.Side.
	sender, receiver net.Conn
	buffer           []byte
	handOvers        atomic.Uint32 // It counts loans and returns, and so is odd while a flow has the connection.
}

// newTCPPool makes a first connection between each pair of hosts that the workload uses.
func newTCPPool(w *workload.Workload, connect Connect) (*tcpPool, error) {
	t := &tcpPool{connect: connect, idle: map[[2]coflow.Host][]*tcpPair{}, meeting: map[coflow.FlowKey]chan *tcpPair{}, jobs: map[coflow.ID]chan error{}}
	for _, c := range w.Coflows {
		for _, f := range c.Flows {
			pair, err := t.borrow(f.Src, f.Dst)
			if err != nil {
				t.Close()
				return nil, err
			}
			t.giveBack(pair)
		}
	}
	return t, nil
}

// Close breaks every connection, which is also how streams that are under way are stopped.
func (t *tcpPool) Close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, pair := range t.all {
		pair.sender.Close()
		pair.receiver.Close()
	}
}

func (t *tcpPool) borrow(src, dst coflow.Host) (*tcpPair, error) {
	hosts := [2]coflow.Host{coflow.Egress: src, coflow.Ingress: dst}
	t.mu.Lock()
	if idle := t.idle[hosts]; len(idle) > 0 {
		defer t.mu.Unlock()
		pair := idle[len(idle)-1]
		t.idle[hosts] = idle[:len(idle)-1]
		pair.handOvers.Add(1)
		return pair, nil
	}
	t.mu.Unlock()
	sender, receiver, err := t.connect(src, dst)
	if errors.Is(err, syscall.EMFILE) {
		return nil, fmt.Errorf("%w: each flow under way takes two, so raise ulimit -n or use a lighter workload", err)
	} else if err != nil {
		return nil, err
	}
	pair := &tcpPair{hosts: hosts, sender: sender, receiver: receiver, buffer: make([]byte, readSize)}
	pair.handOvers.Add(1)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.all = append(t.all, pair)
	return pair, nil
}

func (t *tcpPool) giveBack(pair *tcpPair) {
	t.mu.Lock()
	defer t.mu.Unlock()
	pair.handOvers.Add(1)
	t.idle[pair.hosts] = append(t.idle[pair.hosts], pair)
}

// madeSince returns the connections that follow the first n.
func (t *tcpPool) madeSince(n int) []*tcpPair {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.all[n:]
}

// meet gives both ends of a stream the same channel, whichever comes first.
func (t *tcpPool) meet(key coflow.FlowKey) chan *tcpPair {
	t.mu.Lock()
	defer t.mu.Unlock()
	if place, ok := t.meeting[key]; ok {
		delete(t.meeting, key)
		return place
	}
	t.meeting[key] = make(chan *tcpPair, 1)
	return t.meeting[key]
}

func (t *tcpPool) job(id coflow.ID) chan error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.jobs[id]
}

// expect comes before a coflow's flows.
func (t *tcpPool) expect(id coflow.ID, c *workload.Coflow) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.jobs[id] = make(chan error, len(c.Flows))
}

func (t *tcpPool) awaitReceivers(ctx context.Context, id coflow.ID, c *workload.Coflow) error {
	for range c.Flows {
		select {
		case err := <-t.job(id):
			if err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// fail stands in for the receiver of a flow that failed.
func (t *tcpPool) fail(id coflow.ID) {
	select {
	case t.job(id) <- errors.New("one of its flows failed"):
	default:
	}
}

// Receive reads chunks up to a mark that ends the stream.
func (t *tcpPool) Receive(ctx context.Context, s Stream, to io.Writer) (err error) {
	var pair *tcpPair
	select {
	case pair = <-t.meet(s.Key):
	case <-ctx.Done():
		return ctx.Err()
	}
	for err == nil {
		var length int32
		if err = binary.Read(pair.receiver, binary.BigEndian, &length); err != nil {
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

// pass hands a chunk's bytes on as they come, and reads none beyond it. An agent watches the socket, so a rightful
// acknowledgement of the mark comes after the reader's record of the payload, however long the reader is held up in between.
func (p *tcpPair) pass(n int, to io.Writer) error {
	passed, err := io.CopyBuffer(to, io.LimitReader(p.receiver, int64(n)), p.buffer)
	if err == nil && passed < int64(n) {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (p *tcpPair) Write(chunk []byte) (int, error) {
	_, err := (&net.Buffers{binary.BigEndian.AppendUint32(nil, uint32(len(chunk))), chunk}).WriteTo(p.sender)
	return len(chunk), err
}

func (p *tcpPair) Flush() error { return p.exchange(markFlush) }

func (p *tcpPair) exchange(mark int32) error {
	if err := p.sendMark(mark); err != nil {
		return err
	}
	return p.awaitAnswer()
}

func (p *tcpPair) sendMark(mark int32) error { return binary.Write(p.sender, binary.BigEndian, mark) }

func (p *tcpPair) awaitAnswer() error {
	_, err := p.sender.Read(make([]byte, 1))
	return err
}
