package replica

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/internal/consensus"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// Members talk in gob, over connections that each carry messages one way:
//
//	dialler:  hello, and then envelopes
//	listener: a reply with its Status or a refusal, and then a reply for each ackPeriod in which bytes came
//
// A dialler that wants only the Status hangs up after the first reply. Gob matches fields by name and skips those that it does
// not know. So a field may be added, but a rename changes the protocol.

const (
	helloTimeout = 2 * time.Second
	// callTimeout is how long a member may take to answer, or to acknowledge more bytes, before its connection is given up.
	callTimeout = 2 * consensus.ElectionTimeout
	ackPeriod   = callTimeout / 5
	bufferBytes = 16 << 10
)

type hello struct {
	Protocols         compat.Range
	Cluster, From, To string
}

type reply struct {
	Refusal  string
	Status   *Status
	Received int64 // bytes of the connection so far
}

// An envelope is followed by the library's part of its message, in the library's own encoding. That stays the same
// across its releases, and spares the entries gob's copies. Then come the payloads of a snapshot or a copy. Gob would build
// those in one buffer, by copies so long that the whole process stands still: see wal.AppendInPieces.
type envelope struct {
	Message   consensus.Message
	RaftBytes int
	Payloads  []int // their lengths, in the order of payloadsOf
}

// payloadsOf returns the places of the states and entries in a message. It first gives the message its own copy of all that
// points to them, so they may be overwritten.
func payloadsOf(m *consensus.Message) (payloads []*[]byte) {
	own := func(s **consensus.Snapshot) {
		if *s != nil {
			*s = new(**s)
			payloads = append(payloads, &(*s).State)
		}
	}
	own(&m.Snapshot)
	if m.Copy != nil {
		m.Copy = new(*m.Copy)
		own(&m.Copy.Snapshot)
		m.Copy.Entries = slices.Clone(m.Copy.Entries)
		for i := range m.Copy.Entries {
			payloads = append(payloads, &m.Copy.Entries[i].Data)
		}
	}
	return payloads
}

// These are far more than a batch of entries and a snapshot, and keep a damaged envelope from claiming all memory.
const (
	maxRaftBytes = 1 << 30
	maxPayload   = 8 << 30
)

// An encoder writes messages to a buffer.
type encoder struct {
	*bufio.Writer
	gob     *gob.Encoder
	scratch []byte
}

func newEncoder(w io.Writer) *encoder {
	buffer := bufio.NewWriterSize(w, bufferBytes)
	return &encoder{Writer: buffer, gob: gob.NewEncoder(buffer)}
}

func (e *encoder) encode(m *consensus.Message) (err error) {
	e.scratch = e.scratch[:0]
	if m.Raft != nil {
		e.scratch, err = (proto.MarshalOptions{}).MarshalAppend(e.scratch, m.Raft)
		if err != nil {
			return err
		}
	}
	head := envelope{Message: *m, RaftBytes: len(e.scratch)}
	head.Message.Raft = nil
	parts := [][]byte{e.scratch}
	for _, payload := range payloadsOf(&head.Message) {
		parts = append(parts, *payload)
		head.Payloads = append(head.Payloads, len(*payload))
		*payload = nil
	}
	err = e.gob.Encode(&head)
	for ; err == nil && len(parts) > 0; parts = parts[1:] {
		_, err = e.Write(parts[0])
	}
	return err
}

// A decoder shares its buffer with gob, which then reads no further than it must.
type decoder struct {
	buffer  *bufio.Reader
	gob     *gob.Decoder
	scratch []byte
}

func newDecoder(r io.Reader) *decoder {
	buffer := bufio.NewReaderSize(r, bufferBytes)
	return &decoder{buffer: buffer, gob: gob.NewDecoder(buffer)}
}

func (d *decoder) decode() (consensus.Message, error) {
	var head envelope
	err := d.gob.Decode(&head)
	if err == nil && head.RaftBytes != 0 {
		head.Message.Raft, err = d.readRaft(head.RaftBytes)
	}
	if err == nil {
		err = d.readPayloads(payloadsOf(&head.Message), head.Payloads)
	}
	return head.Message, err
}

func (d *decoder) readRaft(size int) (*raftpb.Message, error) {
	if size < 0 || size > maxRaftBytes {
		return nil, fmt.Errorf("a message of %d bytes", size)
	}
	d.scratch = slices.Grow(d.scratch[:0], size)[:size]
	if _, err := io.ReadFull(d.buffer, d.scratch); err != nil {
		return nil, err
	}
	m := new(raftpb.Message)
	return m, proto.Unmarshal(d.scratch, m)
}

func (d *decoder) readPayloads(payloads []*[]byte, sizes []int) error {
	if len(sizes) != len(payloads) {
		return fmt.Errorf("a message with %d payloads has the lengths of %d", len(payloads), len(sizes))
	}
	for i, size := range sizes {
		if size < 0 || int64(size) > maxPayload {
			return fmt.Errorf("a payload of %d bytes", size)
		}
		if size > 0 {
			*payloads[i] = make([]byte, size)
		}
		if _, err := io.ReadFull(d.buffer, *payloads[i]); err != nil {
			return err
		}
	}
	return nil
}

func (c *Config) hello(to Member) hello { return hello{compat.Supported(), c.Cluster, c.Name, to.Name} }

func (c *Config) checkHello(h hello) error {
	_, err := compat.Agree(c.Name, h.From, h.Protocols)
	switch {
	case err != nil:
		return err
	case h.Cluster != c.Cluster:
		return fmt.Errorf("it belongs to cluster %q, not %q", c.Cluster, h.Cluster)
	case h.To != c.Name:
		return fmt.Errorf("it has the address that %s expects of %s", h.From, h.To)
	}
	return nil
}

// inquire asks members for their Status, all at once, leaving out the one named except.
func (c *Config) inquire(ctx context.Context, members []Member, except string) []Status {
	members = slices.DeleteFunc(slices.Clone(members), func(m Member) bool { return m.Name == except })
	all := make([]Status, len(members))
	var calls sync.WaitGroup
	for i, m := range members {
		calls.Go(func() { all[i] = c.statusOf(ctx, m) })
	}
	calls.Wait()
	return all
}

func (c *Config) statusOf(ctx context.Context, m Member) Status {
	s, err := c.askStatus(ctx, m)
	if err != nil {
		s = Status{Role: Unreachable, Problem: err.Error()}
	}
	s.Member = m
	return s
}

func (c *Config) askStatus(ctx context.Context, to Member) (Status, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	conn, err := c.Dial(ctx, to)
	if err != nil {
		return Status{}, err
	}
	context.AfterFunc(ctx, func() { hangUp(conn) })
	if err := gob.NewEncoder(conn).Encode(c.hello(to)); err != nil {
		return Status{}, fmt.Errorf("writing to %s: %w", to.Name, err)
	}
	var rep reply
	if err := gob.NewDecoder(conn).Decode(&rep); err != nil {
		return Status{}, fmt.Errorf("no answer from %s: %w", to.Name, err)
	}
	if rep.Status == nil {
		return Status{}, errors.New(rep.Refusal)
	}
	return *rep.Status, nil
}

// hangUp ends reads and writes at once, whereas Close might wait to send TLS's closing alert.
func hangUp(conn net.Conn) {
	_ = conn.SetDeadline(time.Unix(1, 0))
	go conn.Close()
}

func (r *Replica) accept() {
	for {
		conn, err := r.cfg.Listener.Accept()
		if err == nil {
			r.tasks.Go(func() { r.serve(conn) })
		} else if errors.Is(err, net.ErrClosed) || !clock.Pause(r.ctx, consensus.RetryPeriod) {
			return
		}
	}
}

// An acknowledger counts the bytes that are read through it.
type acknowledger struct {
	net.Conn
	received atomic.Int64
	grown    chan struct{}
}

func (a *acknowledger) Read(b []byte) (int, error) {
	n, err := a.Conn.Read(b)
	a.received.Add(int64(n))
	clock.Wake(a.grown)
	return n, err
}

// run sends the first reply, and then the count whenever it has grown, until a write fails or ctx ends.
func (a *acknowledger) run(ctx context.Context, first reply) {
	encoder := gob.NewEncoder(a.Conn)
	for rep := first; encoder.Encode(rep) == nil; rep = (reply{Received: a.received.Load()}) {
		select {
		case <-a.grown:
		case <-ctx.Done():
		}
		if !clock.Pause(ctx, ackPeriod) {
			return
		}
	}
}

// olderMembersGap is far longer than the pauses between the calls of a member that leads, or that lacks a leader.
const olderMembersGap = 5 * time.Second

// AwaitsOthersUpgrade reports whether this member has no leader, while others still run an older protocol. No wait mends that.
func (r *Replica) AwaitsOthersUpgrade() bool {
	met := time.Duration(r.metOlder.Load())
	return met != 0 && time.Since(r.started)-met < olderMembersGap && r.Status().Leader == ""
}

// serve takes one member's messages until it hangs up.
func (r *Replica) serve(conn net.Conn) {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { hangUp(conn) })
	in := &acknowledger{Conn: conn, grown: make(chan struct{}, 1)}
	decoder := newDecoder(in)
	var h hello
	timeout := time.AfterFunc(helloTimeout, cancel)
	err := decoder.gob.Decode(&h)
	timeout.Stop()
	if err != nil {
		if !errors.Is(err, io.EOF) && r.ctx.Err() == nil {
			r.cfg.Logger.Warn("refused a connection meant for members", "from", conn.RemoteAddr(), "error", err)
		}
		return
	}
	if err := r.cfg.checkHello(h); err != nil {
		if h.Protocols.Newest < compat.Oldest && h.Cluster == r.cfg.Cluster {
			r.metOlder.Store(int64(time.Since(r.started)))
		}
		timeout.Reset(helloTimeout)
		_ = gob.NewEncoder(conn).Encode(reply{Refusal: fmt.Sprintf("%s: %v", r.cfg.Name, err)})
		_, _ = io.Copy(io.Discard, conn) // Closing with bytes unread could lose the refusal.
		return
	}
	if socket := socketOf(conn); socket != nil {
		r.incoming.Store(socket, h.From)
		defer r.incoming.Delete(socket)
	}
	status := r.Status()
	r.tasks.Go(func() { in.run(ctx, reply{Status: &status}) })
	for {
		m, err := decoder.decode()
		if err != nil || m.From.Name != h.From {
			return
		}
		r.received.Add(1)
		r.step(func(node *consensus.Node, now time.Duration) {
			r.vouchings.receive(&m)
			node.Receive(now, m)
		})
	}
}
