package coordinator

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// suspense is how long a follower keeps an election to itself. Most are over sooner, and telling every job in the
// cluster of each step would take the processors from the members just as they vote.
const suspense = 150 * time.Millisecond

func (s coflowService) WatchLeader(ctx context.Context, request *apiv1.WatchLeaderRequest) (*apiv1.WatchLeaderResponse, error) {
	return &apiv1.WatchLeaderResponse{Leadership: awaitChange(ctx, request.Known, s.leadership)}, nil
}

// leadership returns this member's view, and two channels of which one closes when it changes.
func (c *Coordinator) leadership() (_ *apiv1.Leadership, replaced, changed <-chan struct{}) {
	self, office := c.node.Self.Name, c.office.Load()
	leader, changed := c.replica.Leader()
	if office.term != nil {
		return &apiv1.Leadership{Member: self, Leader: self, Term: office.term.number, Leading: true}, office.replaced, changed
	}
	return &apiv1.Leadership{Member: self, Leader: leader.Name, Term: c.replica.Status().Term}, office.replaced, changed
}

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
			timeout.Reset(suspense)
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
