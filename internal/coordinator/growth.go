package coordinator

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// A founder whose machine is rolled back to a time when it ran alone has no trace of the other members. But agents and
// clients have. While the cluster has several members, these sign the setup's version and hand that out as a proof of growth.
// Agents and clients show the proof to each member that they connect to, and one that has started alone with an older setup stops.
// Members that have no leader show it too.

const (
	growthFormat      = "%d %d %s" // the epoch, the revision and the signature
	showGrowthPeriod  = time.Second
	showGrowthTimeout = 5 * time.Second
)

var errOutgrown = errors.New("an agent, a client or a member has since seen it with other members " +
	"(if those are gone for good, use `shufflefair recover` or `restore`, or start it once with --trust-disk to form a new cluster)")

// growth is what a member knows of proofs of growth.
type growth struct {
	disowned atomic.Bool

	mu     sync.Mutex
	adding bool               // This run has begun to add a member.
	led    bool               // in this run
	alone  *wire.SetupVersion // as this run began, if it did so as the only member and has added none
	shown  wire.SetupVersion  // the newest of which a proof has been shown
	signed wire.SetupVersion  // that of proof
	proof  string
}

// proveGrowth returns a proof for the setup, or "" if the cluster has only one member.
func (c *Coordinator) proveGrowth(s *registry.Setup) string {
	g := &c.growth
	version := versionOf(s)
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.signed == version {
		return g.proof
	}
	if len(c.replica.Members()) <= 1 && (!g.adding || s.FormedAlone) {
		return ""
	}
	signature, err := c.node.Trust.SignGrowth(version.Append(nil))
	if err != nil { // The directory cannot be signed either, which is logged.
		return ""
	}
	g.signed, g.proof = version, fmt.Sprintf(growthFormat, version.Epoch, version.Revision, signature)
	return g.proof
}

// followAuthority has the directory and its proof signed again whenever this member begins to sign with another authority.
// Nobody would accept the old signatures once that authority is retired.
func (c *Coordinator) followAuthority() {
	var signer string
	for clock.Pause(c.ctx, time.Second) {
		if authority, err := c.node.Trust.Authority(); err == nil && authority.Name() != signer {
			signer = authority.Name()
			c.growth.mu.Lock()
			c.growth.signed, c.growth.proof = wire.SetupVersion{}, ""
			c.growth.mu.Unlock()
			c.agentServer.DirectoryChanged()
		}
	}
}

// takeGrowth takes what anyone says is a proof.
func (c *Coordinator) takeGrowth(proof string) {
	var version wire.SetupVersion
	var signature string
	if _, err := fmt.Sscanf(proof, growthFormat, &version.Epoch, &version.Revision, &signature); err != nil {
		return
	}
	g := &c.growth
	g.mu.Lock()
	matters := version.After(g.shown) && (g.alone != nil && version.After(*g.alone) || !g.led)
	g.mu.Unlock()
	if !matters || len(c.replica.Members()) > 1 || !c.node.Trust.IsSignedGrowth(version.Append(nil), signature) {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if version.After(g.shown) {
		g.shown = version
	}
	c.stopIfOutgrown()
}

// showGrowth shows the proof to the other members while this one has no leader. One of them may be a founder that has wrongly
// started alone, and then no leader can call it either.
func (c *Coordinator) showGrowth() {
	for clock.Pause(c.ctx, showGrowthPeriod) {
		if leader, _ := c.replica.Leader(); leader.Name != "" {
			continue
		}
		proof := c.proveGrowth(c.Setup())
		if proof == "" {
			continue
		}
		ctx, cancel := context.WithTimeout(c.ctx, showGrowthTimeout)
		var calls sync.WaitGroup
		for _, m := range c.replica.Members() {
			if m.Name != c.node.Self.Name {
				peer := apiv1.NewCoflowServiceClient(&http.Client{Transport: c.members}, "https://"+m.Address)
				calls.Go(func() { _, _ = peer.WatchLeader(ctx, &apiv1.WatchLeaderRequest{Growth: proof}) }) // The next round tries again.
			}
		}
		calls.Wait()
		cancel()
	}
}

// mayLead is asked as each term begins. Only then has a member applied all of its log, so that it can judge the proofs.
func (c *Coordinator) mayLead() bool {
	g := &c.growth
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.led && len(c.replica.Members()) == 1 && !c.options.TrustDisk {
		g.alone = new(startOf(c.Setup()))
		c.agentServer.SetAlone(true, *g.alone)
	}
	g.led = true
	c.stopIfOutgrown()
	return !g.disowned.Load()
}

// startOf returns the version up to which a member with this setup knows the cluster's history. One that formed the cluster
// alone knows none, however new its epoch.
func startOf(s *registry.Setup) wire.SetupVersion {
	if s.FormedAlone {
		return wire.SetupVersion{}
	}
	return versionOf(s)
}

// takeOperatorsWord records that a cluster which formed alone was meant to, if the member was started with --trust-disk.
func (t *term) takeOperatorsWord() error {
	setup := t.Setup()
	if !setup.FormedAlone || !t.options.TrustDisk {
		return nil
	}
	_, err := t.propose(t.ctx, registry.Configure{Revision: setup.Revision, FormedAlone: new(false)})
	return err
}

// stopIfOutgrown is called under the lock.
func (c *Coordinator) stopIfOutgrown() {
	if g := &c.growth; g.alone != nil && g.shown.After(*g.alone) {
		g.disowned.Store(true)
		c.replica.Disown(errOutgrown)
	}
}

// beginGrowing must come before the change of the setup that names a new member, so that the proof for that is not taken for evidence.
func (c *Coordinator) beginGrowing() {
	g := &c.growth
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.alone != nil && !g.disowned.Load() {
		g.alone = nil
		c.agentServer.SetAlone(false, wire.SetupVersion{})
	}
	g.adding = true
	c.formed.setLoneTerm(0) // If it is rolled back after this, it must not win the agents back with a new epoch.
}
