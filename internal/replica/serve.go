package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/hashicorp/raft"

	"github.com/shufflefair/shufflefair/internal/clock"
)

const (
	helloTimeout = 2 * time.Second
	diskTimeout  = 4 * time.Second // no caller waits longer for a write
)

func (r *Replica) accept() {
	for {
		conn, err := r.cfg.Listener.Accept()
		if err == nil {
			r.tasks.Go(func() { r.serve(conn) })
		} else if errors.Is(err, net.ErrClosed) || !clock.Pause(r.ctx, retryPeriod) {
			return
		}
	}
}

// serve answers one member's requests until it hangs up.
func (r *Replica) serve(conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(r.ctx, func() { _ = conn.Close() })()
	l := newLink(conn)
	var h hello
	_ = conn.SetDeadline(time.Now().Add(helloTimeout))
	if err := l.Decode(&h); err != nil {
		if !errors.Is(err, io.EOF) && r.ctx.Err() == nil {
			r.cfg.Logger.Warn("refused a connection meant for members", "from", conn.RemoteAddr(), "error", err)
		}
		return
	}
	_ = conn.SetDeadline(time.Time{})
	unwelcome := r.welcome(h)
	for {
		var req request
		if l.Decode(&req) != nil {
			return
		}
		rep, err := new(reply), unwelcome
		if err == nil {
			err = r.answer(&req, rep)
		}
		if err != nil {
			rep = &reply{Refusal: fmt.Sprintf("%s: %v", r.cfg.Name, err)}
		}
		if l.Encode(rep) != nil {
			return
		}
	}
}

func (r *Replica) welcome(h hello) error {
	switch {
	case h.Protocol != protocol:
		return fmt.Errorf("it speaks protocol %d, and %s speaks %d; run the same release on both", protocol, h.From, h.Protocol)
	case h.Cluster != r.cfg.Cluster:
		return fmt.Errorf("it belongs to cluster %q, not %q", r.cfg.Cluster, h.Cluster)
	case h.To != r.cfg.Name:
		return fmt.Errorf("it has the address that %s expects of %s", h.From, h.To)
	}
	return nil
}

// answer holds the reply to a request until what it promises is on disk.
func (r *Replica) answer(req *request, rep *reply) error {
	if req.Vote != nil {
		r.ballot.begin()
		defer func() { r.ballot.end(rep.Vote.Granted) }()
	}
	if promises := req.Vote != nil || req.Install != nil || req.Append != nil && len(req.Append.Entries) > 0; !promises {
		return r.consider(req, rep)
	}
	if err := r.diskTrouble(); err != nil {
		return err
	}
	if err := r.consider(req, rep); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.ctx, diskTimeout)
	defer cancel()
	return r.dir.log.Sync(ctx)
}

// consider takes requests past the guard to the library, one at a time.
func (r *Replica) consider(req *request, rep *reply) error {
	r.hearing <- struct{}{}
	defer func() { <-r.hearing }()
	switch {
	case req.Append != nil:
		r.guard.calledBy(member(raft.ServerID(req.Append.ID), raft.ServerAddress(req.Append.Addr)))
		return deliver(r, r.guard.mayFollow(), raft.RPC{Command: r.dir.align(req.Append)}, &rep.Append)
	case req.Install != nil:
		return r.install(req.Install, req.Snapshot, &rep.Install)
	case req.PreVote != nil:
		candidate := Position{req.PreVote.LastLogTerm, req.PreVote.LastLogIndex}
		objection := cmp.Or(r.guard.mayBack(candidate), r.ballot.settled(), r.precedes(string(req.PreVote.ID), candidate))
		return deliver(r, objection, raft.RPC{Command: req.PreVote}, &rep.PreVote)
	case req.Vote != nil:
		candidate := Position{req.Vote.LastLogTerm, req.Vote.LastLogIndex}
		return deliver(r, cmp.Or(r.guard.mayBack(candidate), r.underrated(candidate)), raft.RPC{Command: req.Vote}, &rep.Vote)
	case req.TimeoutNow != nil:
		return deliver(r, r.mayLead(), raft.RPC{Command: req.TimeoutNow}, new(raft.TimeoutNowResponse))
	}
	rep.Status = r.Status()
	return nil
}

// deliver hands a request to the library, unless there is an objection.
func deliver[Response any](r *Replica, objection error, rpc raft.RPC, out *Response) error {
	if objection != nil {
		return objection
	}
	responses := make(chan raft.RPCResponse, 1)
	rpc.RespChan = responses
	select {
	case r.inbox <- rpc:
	case <-r.ctx.Done():
		return raft.ErrRaftShutdown
	}
	select {
	case got := <-responses:
		if response, ok := got.Response.(*Response); ok {
			*out = *response
		}
		return got.Error
	case <-r.ctx.Done():
		return raft.ErrRaftShutdown
	}
}
