package replica

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/hashicorp/raft"
)

// Members talk in gob. The dialler sends a hello, and then one request at a time, each answered by a reply.
// Fields may be added freely; any other change needs a new protocol number.
const protocol = 1

const (
	callTimeout = 2 * silence
	maxIdle     = 4 // connections to one member: for heartbeats, entries, votes and inquiries
)

type hello struct {
	Protocol          int
	Cluster, From, To string
}

// request has one of its pointers set. With none, it is an inquiry after the member's Status.
type request struct {
	Append     *raft.AppendEntriesRequest
	PreVote    *raft.RequestPreVoteRequest
	Vote       *raft.RequestVoteRequest
	TimeoutNow *raft.TimeoutNowRequest
	Install    *raft.InstallSnapshotRequest
	Snapshot   []byte // goes with Install
}

type reply struct {
	Refusal string
	Append  raft.AppendEntriesResponse
	PreVote raft.RequestPreVoteResponse
	Vote    raft.RequestVoteResponse
	Install raft.InstallSnapshotResponse
	Status  Status
}

type link struct {
	net.Conn
	*gob.Encoder
	*gob.Decoder
}

func newLink(conn net.Conn) *link { return &link{conn, gob.NewEncoder(conn), gob.NewDecoder(conn)} }

// dialer makes calls to other members, and keeps the connections for the next ones.
type dialer struct {
	cfg Config

	mu   sync.Mutex
	idle map[Member][]*link // nil once closed
}

func newDialer(cfg Config) *dialer { return &dialer{cfg: cfg, idle: map[Member][]*link{}} }

// call returns a member's reply, or an error if it refuses. The request may reach it twice.
func (d *dialer) call(ctx context.Context, to Member, req request, timeout time.Duration) (*reply, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var rep *reply
	var err error
	if l := d.take(to); l != nil {
		if rep, err = d.exchange(ctx, to, l, req); err != nil {
			d.forget(to) // it has probably restarted, which broke the other connections too
		}
	}
	if rep == nil {
		var conn net.Conn
		if conn, err = d.cfg.Dial(ctx, to); err != nil {
			return nil, err
		}
		if rep, err = d.exchange(ctx, to, newLink(conn), hello{protocol, d.cfg.Cluster, d.cfg.Name, to.Name}, req); err != nil {
			return nil, err
		}
	}
	if rep.Refusal != "" {
		return nil, errors.New(rep.Refusal)
	}
	return rep, nil
}

func (d *dialer) exchange(ctx context.Context, to Member, l *link, messages ...any) (rep *reply, err error) {
	keepOpen := context.AfterFunc(ctx, func() { _ = l.SetDeadline(time.Unix(1, 0)) })
	defer func() {
		if !keepOpen() || err != nil || !d.keep(to, l) {
			go l.Close() // TLS says goodbye, which can block
		}
	}()
	for _, m := range messages {
		if err := l.Encode(m); err != nil {
			return nil, fmt.Errorf("writing to %s: %w", to.Name, err)
		}
	}
	if err := l.Decode(&rep); err != nil {
		return nil, fmt.Errorf("no answer from %s: %w", to.Name, err)
	}
	return rep, nil
}

func (d *dialer) take(to Member) *link {
	d.mu.Lock()
	defer d.mu.Unlock()
	idle := d.idle[to]
	if len(idle) == 0 {
		return nil
	}
	d.idle[to] = idle[:len(idle)-1]
	return idle[len(idle)-1]
}

func (d *dialer) keep(to Member, l *link) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.idle == nil || len(d.idle[to]) == maxIdle {
		return false
	}
	d.idle[to] = append(d.idle[to], l)
	return true
}

func (d *dialer) forget(to Member) {
	for l := d.take(to); l != nil; l = d.take(to) {
		_ = l.Close()
	}
}

func (d *dialer) close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, idle := range d.idle {
		for _, l := range idle {
			_ = l.Close()
		}
	}
	d.idle = nil
}
