package host

import (
	"math/rand/v2"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/health"
	"github.com/shufflefair/shufflefair/internal/sched/host/lease"
	"github.com/shufflefair/shufflefair/internal/sched/host/meter"
	"github.com/shufflefair/shufflefair/internal/sched/host/paths"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// A peer is another host: its health, the path to it, and the credit that it has from this one.
type peer struct {
	paths.Peer
	peerCredit
	lostAt coflow.Time // when the link to it was last lost
}

// A network is a host's peers, and the way out for all its messages to them.
type network struct {
	shell   networkShell
	peers   map[coflow.Host]*peer
	paths   *paths.Table
	meter   *meter.Bucket
	pauses  health.Pauses
	jitter  *rand.Rand   // keeps hosts from acting together
	headers coflow.Bytes // of the messages that have been sent since the last step
	message wire.Message // scratch, so that sending allocates nothing
}

func newNetwork(now coflow.Time, c *Config, shell networkShell, terms *lease.Terms) *network {
	return &network{
		shell: shell, peers: map[coflow.Host]*peer{}, paths: paths.New(terms, !c.DSCP.IsZero()), meter: meter.NewBucket(terms.GateCapacity),
		pauses: health.NewPauses(now), jitter: rand.New(rand.NewPCG(c.Incarnation, uint64(c.Host))),
	}
}

// peer finds or adds a peer.
func (n *network) peer(id coflow.Host) *peer {
	p := n.peers[id]
	if p == nil {
		p = &peer{}
		n.paths.Locate(id, &p.Peer)
		n.peers[id] = p
	}
	return p
}

func (n *network) learnRacks(self coflow.Host, hosts []wire.HostEntry) {
	n.paths.LearnRacks(self, hosts)
	for id, p := range n.peers {
		n.paths.Locate(id, &p.Peer)
	}
}

// hear takes what any message shows of its author, of the path, and of the queue of the port that it is about. The author's
// record may be nil, and then costs a look-up.
func (n *network) hear(now coflow.Time, from coflow.Host, p *peer, m *wire.Message, queue *health.QueueDelay, tier policy.Tier) {
	if p == nil {
		p = n.peer(from)
	}
	p.Hear(now, m, queue)
	n.paths.Hear(now, &p.Peer, m, tier, &n.pauses)
}

// transmit sends a message about a flow.
func (n *network) transmit(now coflow.Time, to coflow.Host, p *peer, m *wire.Message, out *Outbound) {
	m.Flags |= n.pauses.Flags(now) | n.paths.Flags(now, &p.Peer)
	p.Stamp(now, m)
	n.headers += coflow.Bytes(m.Size())
	n.shell.Send(to, m, out)
}

// tell is transmit for a message that needs no open flow.
func (n *network) tell(now coflow.Time, to coflow.Host, m wire.Message) {
	n.message = m
	n.transmit(now, to, n.peer(to), &n.message, nil)
}

func (n *network) takeHeaders() (sent coflow.Bytes) {
	sent, n.headers = n.headers, 0
	return sent
}
