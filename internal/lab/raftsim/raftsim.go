// Package raftsim runs the coordinators' consensus cores on a virtual clock, network and disks, and checks what Raft
// promises: one leader in a term, one entry at an index, and reads that miss nothing. The simulator and the tests of
// package consensus both use it.
package raftsim

import (
	"encoding/binary"
	"fmt"
	"hash/crc64"
	"math/rand/v2"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/consensus"
)

// A Clock is virtual time. What is due at one moment must run in the order in which it was scheduled.
type Clock interface {
	Now() coflow.Time
	After(d time.Duration, do func())
}

// Config describes a cluster's surroundings.
type Config struct {
	Clock         Clock
	Dice          *rand.Rand
	Members       int
	SnapshotBytes int64
	WriteTime     time.Duration
	// Journey returns the delay of each copy of a message that arrives. It may change the message.
	Journey func(from, to *Member, m *consensus.Message) []time.Duration

	// The rest are optional, and may call the members' methods.
	Committed func(by *Member, e consensus.Entry) // by the first member that learns of it
	Leading   func(m *Member, term uint64)        // the term is zero when it no longer does
}

// A Cluster is some members, and the record of what they have done.
type Cluster struct {
	cfg     Config
	Members []*Member
	// Violation is the first breach of Raft's promises.
	Violation error

	configured []consensus.Member
	log        []link            // every entry that any member has taken for committed, by index
	leaders    map[uint64]string // by term
	runs       uint64
}

// A link is an entry's term, and a checksum of the log up to it, which stands for the state machine.
type link struct{ term, checksum uint64 }

var checksumTable = crc64.MakeTable(crc64.ECMA)

// New returns a cluster whose members have empty disks, and have not been started.
func New(cfg Config) *Cluster {
	c := &Cluster{cfg: cfg, leaders: map[uint64]string{}, log: []link{{}, {term: 1}}}
	for i := range cfg.Members {
		name := fmt.Sprint("c", i)
		c.configured = append(c.configured, consensus.Member{Name: name, Address: name})
		c.Members = append(c.Members, &Member{Member: c.configured[i], Number: i, cluster: c})
	}
	return c
}

// Leader returns the member that leads the highest term, or nil.
func (c *Cluster) Leader() (leader *Member) {
	for _, m := range c.Members {
		if m.term != 0 && (leader == nil || m.term > leader.term) {
			leader = m
		}
	}
	return leader
}

// Committed returns the highest index that any member has taken for committed.
func (c *Cluster) Committed() uint64 { return uint64(len(c.log) - 1) }

func (c *Cluster) violate(format string, args ...any) {
	if c.Violation == nil {
		c.Violation = fmt.Errorf("at %v, %s", c.cfg.Clock.Now(), fmt.Sprintf(format, args...))
	}
}

func (c *Cluster) send(from *Member, m consensus.Message) {
	for _, to := range c.Members {
		if to.Name != m.To.Name {
			continue
		}
		for _, delay := range c.cfg.Journey(from, to, &m) {
			c.cfg.Clock.After(delay, func() {
				to.Do(func(node *consensus.Node, now coflow.Time) { node.Receive(now, m) })
			})
		}
	}
}

// apply advances a member's state machine, and reports whether the entry is news to the cluster.
func (c *Cluster) apply(m *Member, e consensus.Entry) (first bool) {
	if e.Index != m.applied+1 {
		c.violate("%s applied entry %d after entry %d", m.Name, e.Index, m.applied)
	}
	m.applied = e.Index
	m.checksum = crc64.Update(m.checksum+e.Term, checksumTable, e.Data)
	if e.Index == uint64(len(c.log)) {
		c.log = append(c.log, link{e.Term, m.checksum})
		return true
	}
	c.compare(m, e.Position)
	return false
}

func (c *Cluster) restore(m *Member, s *consensus.Snapshot) {
	m.applied = s.Index
	m.checksum = 0
	if len(s.State) > 0 {
		m.checksum = binary.BigEndian.Uint64(s.State)
	}
	c.compare(m, s.Position)
}

func (c *Cluster) compare(m *Member, at consensus.Position) {
	if at.Index >= uint64(len(c.log)) || c.log[at.Index] != (link{at.Term, m.checksum}) {
		c.violate("%s has committed entry %d of term %d, which is not what was committed there before", m.Name, at.Index, at.Term)
	}
}

func (c *Cluster) noteLeader(m *Member, term uint64) {
	if other, led := c.leaders[term]; led {
		c.violate("%s and %s both led term %d", other, m.Name, term)
	}
	c.leaders[term] = m.Name
}
