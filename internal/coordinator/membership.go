package coordinator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/consensus/replica"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/net/machine"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

type membershipService struct{ adminService }

func (s membershipService) AddMember(ctx context.Context, request *apiv1.AddMemberRequest) (*apiv1.AddMemberResponse, error) {
	if err := errors.Join(trust.CheckName(request.Name), config.CheckAddress(request.Address)); err != nil {
		return nil, invalid("member: %v", err)
	}
	if request.Name != s.node.Self.Name {
		if err := s.prepareToGrow(ctx); err != nil {
			return nil, err
		}
	}
	m := s.asKnown(replica.Member{Name: request.Name, Address: request.Address})
	newcomer := s.showMember(ctx, m)
	if newcomer.Name != m.Name || newcomer.AgentsAddress == "" {
		return nil, fmt.Errorf("%w: no coordinator named %s answers at %s: start it first, and give its raft address", replica.ErrRefused, m.Name, m.Address)
	}
	if protocol := s.Setup().Protocol(); !compat.ParseRange(newcomer.Protocols).Holds(protocol) {
		return nil, fmt.Errorf("%w: the cluster's protocol is %d, and %s speaks %s: run the members' release on it",
			replica.ErrRefused, protocol, m.Name, newcomer.Protocols)
	}
	if err := s.checkListed(m.Name); err != nil {
		return nil, err
	}
	s.formed.setLoneTerm(0) // If it is rolled back after this, it must not win the agents back with a new epoch.
	var former string
	for _, listed := range s.Setup().Added {
		if listed.Name == m.Name {
			former = listed.Agents
		}
	}
	// Agents must be able to find the new member before it can be elected.
	if err := s.listMember(ctx, m.Name, newcomer.AgentsAddress, "is adding member "+m.Name); err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(s.Setup().Added, func(listed registry.Member) bool { return listed.Name == m.Name }) {
		return nil, fmt.Errorf("%w: %s has been removed since this call began", replica.ErrRefused, m.Name)
	}
	err := s.replica.Add(ctx, m)
	// After a refused move the member is where it was, and agents must go on finding it there.
	stays := slices.ContainsFunc(s.replica.Members(), func(old replica.Member) bool { return old.Name == m.Name && old != m })
	if errors.Is(err, replica.ErrRefused) && stays && former != "" {
		err = errors.Join(err, s.listMember(ctx, m.Name, former, "could not move member "+m.Name))
	}
	return &apiv1.AddMemberResponse{}, err
}

// prepareToGrow readies a lone member for a second. Alone, it can serve at a new address that its log does not have.
func (s membershipService) prepareToGrow(ctx context.Context) error {
	if err := s.checkLonePorts(); err != nil || len(s.replica.Members()) > 1 {
		return err
	}
	return s.replica.Add(ctx, s.asKnown(replica.Member{Name: s.node.Self.Name, Address: s.node.Self.Raft}))
}

// asKnown spells a member's address as the roster does, or else the configuration. Another spelling would count as a move.
func (s membershipService) asKnown(m replica.Member) replica.Member {
	known := s.replica.Members()
	for _, listed := range s.node.Current().Coordinators {
		known = append(known, replica.Member{Name: listed.Name, Address: listed.Raft})
	}
	for _, other := range known {
		if other.Name == m.Name && machine.SameAddress(other.Address, m.Address) {
			return other
		}
	}
	return m
}

// checkListed refuses a second member that the first one's configuration does not list. If the first lost its disk, nothing
// would keep it from forming a cluster of its own.
func (s membershipService) checkListed(name string) error {
	if len(s.replica.Members()) > 1 {
		return nil
	}
	listed, err := s.node.ListsCoordinator(name)
	if err != nil {
		return fmt.Errorf("%w: %s cannot check that its configuration lists %s: %w", replica.ErrRefused, s.node.Self.Name, name, err)
	} else if !listed {
		return fmt.Errorf("%w: %s is the only member, so first add %s under [[coordinators]] in its %s; that needs no restart",
			replica.ErrRefused, s.node.Self.Name, name, s.node.File)
	}
	return nil
}

func (s membershipService) RemoveMember(ctx context.Context, request *apiv1.RemoveMemberRequest) (*apiv1.RemoveMemberResponse, error) {
	call := callOf(ctx)
	if err := call.raiseGeneration(ctx); err != nil {
		return nil, err
	}
	if _, done := s.Setup().Call(call.id); done { // The member may have been added again since.
		return &apiv1.RemoveMemberResponse{}, nil
	}
	ctx = context.WithValue(call.term.ctx, callKey{}, call) // If the caller gives up between the two steps, agents would dial the member for ever.
	if err := s.replica.Remove(ctx, request.Name); err != nil {
		return nil, err
	}
	s.noteIfAlone()
	// A leader that has removed itself fails here, and the client repeats the call at the next leader.
	return &apiv1.RemoveMemberResponse{}, s.listMember(ctx, request.Name, "", "removed member "+request.Name)
}

// listMember records where agents reach a member, or with no address forgets it.
func (s membershipService) listMember(ctx context.Context, name, agents, what string) error {
	_, err := s.applyChange(ctx, what, func(old *registry.Setup, change *registry.Configure) error {
		added := slices.DeleteFunc(slices.Clone(old.Added), func(m registry.Member) bool { return m.Name == name })
		if agents != "" {
			added = append(added, registry.Member{Name: name, Agents: agents})
		}
		change.Added = &added
		return nil
	})
	return err
}

func (s membershipService) MoveLeadership(ctx context.Context, request *apiv1.MoveLeadershipRequest) (*apiv1.MoveLeadershipResponse, error) {
	if request.Name == "" { // Without a name, a repeated call would move the leadership again.
		return nil, invalid("member: name the one that should lead")
	}
	if err := callOf(ctx).raiseGeneration(ctx); err != nil {
		return nil, err
	}
	s.log.Info("an administrator is moving the leadership", "from", callOf(ctx).from, "to", request.Name)
	return &apiv1.MoveLeadershipResponse{}, s.replica.Transfer(ctx, request.Name)
}

// Resign hands the leadership to another member, if this one has it. Before Close, it spares the cluster an election.
func (c *Coordinator) Resign(ctx context.Context) {
	if err := c.replica.Transfer(ctx, ""); err != nil && !errors.Is(err, replica.ErrNotLeader) {
		c.log.Info("stopping without a successor", "because", err)
	}
}

// Leave ends this member's part in the cluster. Between Resign and Close, it lets the member's next run rejoin while
// another is down.
func (c *Coordinator) Leave(ctx context.Context) { c.replica.Leave(ctx) }

// Refounded describes the registry with which a cluster starts again.
type Refounded struct {
	Member     string `json:"member"`
	Epoch      uint64 `json:"epoch"`
	Tenants    int    `json:"tenants"`
	Hosts      int    `json:"hosts"`
	Unfinished int    `json:"unfinished_coflows"`
}

// Refound makes a stopped member the only one of its cluster. The registry comes from backup, or from the member's own
// data directory if backup is nil. Leases, coflow IDs and the numbers of hosts and tenants go on from above any that the
// lost members gave out.
func Refound(ctx context.Context, node *config.Node[config.Coordinator], backup []byte) (Refounded, error) {
	c := &Coordinator{node: node, options: Options{Dial: new(net.Dialer).DialContext}, log: slog.New(slog.DiscardHandler)}
	c.state = newStateMachine(func() {}, func(error) {})
	c.api = newAPIServer(c)
	var result Refounded
	err := replica.Refound(ctx, c.replicaConfig(), c.state, backup, func(era uint64) error {
		r := c.state.registry
		if c.state.broken != nil {
			return c.state.broken
		}
		if r.Setup().Revision == 0 {
			return fmt.Errorf("%w: this member never received the registry: use another, or restore a backup", replica.ErrRefused)
		}
		_, err := r.Apply(wallTime(), restoration(r.Setup(), era))
		if err == nil { // Their names may have been used again since, and a new leader would keep them for a whole retain-for.
			_, err = r.Apply(wallTime(), registry.Expire{SpareQueued: true})
		}
		setup := r.Setup()
		counts := r.Counts()
		result = Refounded{node.Self.Name, setup.Epoch, len(setup.Tenants), len(setup.Hosts), counts.Active + counts.Queued}
		return err
	})
	return result, err
}
