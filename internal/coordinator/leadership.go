package coordinator

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// electionQuietPeriod is how long a follower keeps an election from its watchers. Most elections are over sooner, and
// telling every job of each step would take the members' processors just as they vote.
const electionQuietPeriod = 150 * time.Millisecond

func (s coflowService) WatchLeader(ctx context.Context, request *apiv1.WatchLeaderRequest) (*apiv1.WatchLeaderResponse, error) {
	if err := putOffAgent(ctx, compat.ParseRange(request.Protocols)); err != nil {
		return nil, err
	}
	view := awaitChange(ctx, request.Known, s.leadership)
	return &apiv1.WatchLeaderResponse{Leadership: view, Protocols: compat.Supported().String()}, nil
}

// putOffAgent has an agent of another release treat this member as down. Such an agent holds its jobs' registrations and seals
// for its successor, and up to protocol 14 it drops them all once every member has named another protocol. The pass is not
// checked, since a member that has just started may know no host yet.
func putOffAgent(ctx context.Context, speaks compat.Range) error {
	info, _ := connect.CallInfoForHandlerContext(ctx)
	if _, shared := compat.Supported().Common(speaks); shared || !trust.IsPass(bearerToken(info.RequestHeader().Get("Authorization"))) {
		return nil
	}
	return unavailable(fmt.Errorf("the coordinator speaks protocol %v, and this host's agent does not: upgrade the older of the two", compat.Supported()))
}

// leadership returns who leads as this member sees it, and two channels of which one closes when that changes.
func (c *Coordinator) leadership() (_ *apiv1.Leadership, replaced, changed <-chan struct{}) {
	self := c.node.Self.Name
	current := c.current.Load()
	leader, changed := c.replica.Leader()
	if current.term != nil {
		return &apiv1.Leadership{Member: self, Leader: self, Term: current.term.number, Leading: true}, current.replaced, changed
	}
	return &apiv1.Leadership{Member: self, Leader: leader.Name, Term: c.replica.Status().Term}, current.replaced, changed
}

// awaitChange returns the leadership once it differs from the known one, or after defaultWait. The steps of an election
// are returned only after electionQuietPeriod.
func awaitChange(ctx context.Context, known *apiv1.Leadership, look func() (_ *apiv1.Leadership, _, _ <-chan struct{})) *apiv1.Leadership {
	timeout := time.NewTimer(defaultWait)
	defer timeout.Stop()
	for over, electing := false, false; ; {
		view, replaced, changed := look()
		decided := view.Leading || view.Leader != "" && view.Leader != view.Member
		switch same := proto.Equal(view, known); {
		case over, !same && (decided || known == nil || known.Leading):
			return view
		case !same && !electing:
			electing = true
			timeout.Reset(electionQuietPeriod)
		}
		select {
		case <-replaced:
		case <-changed:
		case <-timeout.C:
			over = true
		case <-ctx.Done():
			over = true
		}
	}
}
