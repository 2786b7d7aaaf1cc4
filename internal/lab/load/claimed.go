package load

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
)

// ClaimedTCP is one host's Route whose connections are scheduled in place. A sender claims one of the pool's for each flow, and
// releases it after the last write.
type ClaimedTCP struct {
	*TCPPool
	Agent   tunnel.Caller
	orders  orders
	retries sync.Map // It keeps the claimed *pooledConn of an aborted attempt, by the next attempt's coflow.FlowKey.
}

// Send returns once the connection is claimed. A retry goes on under the same claim, since a seal would refuse a new one.
func (t *ClaimedTCP) Send(ctx context.Context, s Stream) (Sender, error) {
	if kept, isRetry := t.retries.LoadAndDelete(s.Key); isRetry {
		return t.newSender(ctx, kept.(*pooledConn), s), nil
	}
	conn, err := t.borrow(s.Dst)
	if err != nil {
		return nil, err
	}
	sender := t.newSender(ctx, conn, s)
	if err := sender.tellAgent(tunnel.OpClaim); err != nil {
		return nil, fmt.Errorf("claiming its connection: %w", err)
	}
	return sender, nil
}

func (t *ClaimedTCP) newSender(ctx context.Context, conn *pooledConn, s Stream) claimedSender {
	conn.begin(s.Key)
	return claimedSender{conn, ctx, t, s}
}

type claimedSender struct {
	*pooledConn
	ctx    context.Context
	route  *ClaimedTCP
	stream Stream
}

// agentRetryGap is how often a job asks an agent that it cannot reach, or whose peer is down.
const agentRetryGap = 50 * time.Millisecond

// tellAgent repeats a claim or a release until it has been taken or refused for good.
func (s claimedSender) tellAgent(op tunnel.Op) error {
	local, remote := s.socket.LocalAddr().(*net.TCPAddr), s.socket.RemoteAddr().(*net.TCPAddr)
	order := tunnel.Order{Op: op, Local: local.AddrPort(), Remote: remote.AddrPort()}
	if op == tunnel.OpClaim {
		order.Ticket = s.stream.Ticket
	}
	for {
		err := s.route.orders.give(s.ctx, s.route.Agent, order)
		if err == nil || isFinalRefusal(err) || !sleep(s.ctx, agentRetryGap) {
			return err
		}
	}
}

func isFinalRefusal(err error) bool {
	refusal, refused := errors.AsType[*tunnel.Error](err)
	return refused && refusal.Code != tunnel.PeerDown && refusal.Code != tunnel.PeerUnreachable && refusal.Code != tunnel.AgentFull
}

// Close leaves the connection open even if it fails. Closing it would lose bytes with no fault on the record to explain that.
func (s claimedSender) Close() error {
	if err := s.send(markEnd); err != nil {
		return err
	}
	if err := s.tellAgent(tunnel.OpRelease); err != nil {
		return fmt.Errorf("releasing its connection: %w", err)
	}
	if err := s.awaitAnswer(); err != nil {
		return err
	}
	s.giveBack()
	return nil
}

func (s claimedSender) Abort(string) {
	if s.exchange(markAbort) == nil {
		next := s.stream.Key
		next.Attempt++
		s.route.retries.Store(next, s.pooledConn)
	}
}
