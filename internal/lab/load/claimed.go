package load

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

// ClaimedTCP is the Carrier that has its connections scheduled in place. They are pooled just as PlainTCP's are. A sender
// claims one for each flow, and releases it after the last write, as Spark's plugin does.
type ClaimedTCP struct {
	*tcpPool
	scheduled *Scheduled
	agents    []tunnel.Caller // These are by host.
	retries   sync.Map        // It keeps the claimed *tcpPair of an aborted attempt, by the next attempt's coflow.FlowKey.
}

// NewClaimedTCP makes a carrier for a Player of all hosts. Connect must return TCP connections.
func NewClaimedTCP(s *Scheduled, connect Connect, agents []tunnel.Caller) (*ClaimedTCP, error) {
	pool, err := newTCPPool(s.Workload, connect)
	return &ClaimedTCP{tcpPool: pool, scheduled: s, agents: agents}, err
}

// Admit registers.
func (t *ClaimedTCP) Admit(ctx context.Context, c *workload.Coflow) (Admission, error) {
	admission, err := t.scheduled.admitConnections(ctx, c)
	if err == nil {
		t.expect(admission.ID, c)
	}
	return admission, err
}

// Finish seals and waits. If a fault has left the coflow unverified, the job waits for its own receivers, and leaves it to the
// audit to judge that ending.
func (t *ClaimedTCP) Finish(ctx context.Context, c *workload.Coflow, admission Admission) error {
	err := t.scheduled.sealAndWait(ctx, c, admission, t.scheduled.tunnelsSeal(c))
	if ended, is := errors.AsType[*client.EndedError](err); is && ended.Coflow.State == client.Unverified {
		return t.awaitReceivers(ctx, admission.ID, c)
	}
	return err
}

// Abandon cancels.
func (t *ClaimedTCP) Abandon(ctx context.Context, c *workload.Coflow, admission Admission) {
	t.fail(admission.ID)
	t.scheduled.Abandon(ctx, c, admission)
}

// Send returns once the connection is claimed. A retry goes on under the same claim, since a seal would refuse a new one.
func (t *ClaimedTCP) Send(ctx context.Context, s Stream) (Sender, error) {
	if kept, isRetry := t.retries.LoadAndDelete(s.Key); isRetry {
		t.meet(s.Key) <- kept.(*tcpPair)
		return claimedSender{kept.(*tcpPair), ctx, t, s}, nil
	}
	pair, err := t.borrow(s.Src, s.Dst)
	if err != nil {
		return nil, err
	}
	sender := claimedSender{pair, ctx, t, s}
	if err := sender.tellAgent(tunnel.Caller.Claim); err != nil {
		return nil, fmt.Errorf("claiming its connection: %w", err)
	}
	t.meet(s.Key) <- pair
	return sender, nil
}

type claimedSender struct {
	*tcpPair
	ctx     context.Context
	carrier *ClaimedTCP
	stream  Stream
}

// agentRetryGap is how often a job asks an agent that is down, or whose peer is.
const agentRetryGap = 50 * time.Millisecond

// tellAgent repeats a claim or a release until it has been taken or refused for good.
func (s claimedSender) tellAgent(call func(tunnel.Caller, context.Context, tunnel.Claim) error) error {
	local, remote := s.sender.LocalAddr().(*net.TCPAddr), s.sender.RemoteAddr().(*net.TCPAddr)
	claim := tunnel.Claim{Ticket: s.stream.Ticket, Local: local.AddrPort(), Remote: remote.AddrPort()}
	for {
		err := call(s.carrier.agents[s.stream.Src], s.ctx, claim)
		if err == nil || isFinalRefusal(err) || errors.Is(err, syscall.EMFILE) || !sleep(s.ctx, agentRetryGap) {
			return err
		}
	}
}

func isFinalRefusal(err error) bool {
	refusal, refused := errors.AsType[*tunnel.Error](err)
	return refused && refusal.Code != tunnel.PeerDown && refusal.Code != tunnel.PeerUnreachable && refusal.Code != tunnel.AgentFull
}

func (s claimedSender) Close() error {
	if err := s.sendMark(markEnd); err != nil {
		return err
	}
	if err := s.tellAgent(tunnel.Caller.Release); err != nil {
		s.sender.Close() // Otherwise the claim would keep its coflow from ending.
		s.receiver.Close()
		return fmt.Errorf("releasing its connection: %w", err)
	}
	if err := s.awaitAnswer(); err != nil {
		return err
	}
	s.carrier.giveBack(s.tcpPair)
	return nil
}

func (s claimedSender) Abort(string) {
	if s.exchange(markAbort) == nil {
		next := s.stream.Key
		next.Attempt++
		s.carrier.retries.Store(next, s.tcpPair)
	}
}
