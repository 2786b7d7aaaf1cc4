package sim

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/consensus"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/raftsim"
)

const (
	// formationTime is how long before the run's zero the members start, so that it begins with a leader.
	formationTime = 5 * time.Second
	// retryPause is how long a coordinator holds a call or a checkpoint that its log has turned away.
	retryPause = 50 * time.Millisecond
)

// A member is one coordinator's Raft, and the number of faults of each kind that are in force on it.
type member struct {
	*raftsim.Member
	dead, paused, mute, deaf, full, slow, isolated int

	isolatedAt coflow.Time
	outUntil   coflow.Time // when the last fault that takes it out of the quorum ends
}

func (m *member) out() bool { return m.dead+m.paused+m.mute+m.deaf+m.full > 0 }

// A proposal is a command on its way through Raft, whose entry holds only its place in control.proposals.
type proposal struct {
	command registry.Command
	answer  func(registry.Coflow, error) // nil if nobody waits, or once it has been told errLost
}

// raftClock is the members' view of the control node's time.
type raftClock struct{ c *control }

func (r raftClock) Now() coflow.Time                 { return r.c.now + formationTime }
func (r raftClock) After(d time.Duration, do func()) { r.c.after(d, do) }

// formCluster runs the members up to the run's zero. Nothing else may be on the agenda yet.
func (c *control) formCluster() error {
	dice := rand.New(rand.NewPCG(c.Seed, 0x4af7))
	cfg := raftsim.Config{Clock: raftClock{c}, Dice: dice, Members: Members, SnapshotBytes: 1 << 20, Committed: c.commit, Leading: c.changeLeader}
	// A calm run measures the scheduler, so each commit takes exactly Config.Commit, spent on the entry's way. Under
	// chaos it is spent on the disks, where writes queue, and where a crash can catch them.
	hop := min(c.hop, c.Commit/2)
	prompt := []time.Duration{hop}
	appends := []time.Duration{c.Commit - hop}
	if c.Chaos {
		cfg.WriteTime = c.Commit - hop
		cfg.SnapshotBytes = 16 << 10
	}
	cfg.Journey = func(from, to *raftsim.Member, m *consensus.Message) []time.Duration {
		switch {
		case c.members[from.Number].mute+c.members[to.Number].deaf > 0:
			return nil
		case c.Chaos:
			return c.controlDelays(dice)
		case m.Raft != nil && m.Bulky():
			return appends
		}
		return prompt
	}
	c.raft = raftsim.New(cfg)
	for _, m := range c.raft.Members {
		c.members = append(c.members, member{Member: m})
	}
	c.now = -formationTime
	for _, i := range dice.Perm(Members) { // the first to start is the likeliest to lead
		c.after(time.Duration(dice.Int64N(int64(consensus.ElectionTimeout))), c.members[i].Start)
	}
	c.run(0)
	c.now = 0
	first := c.raft.Leader()
	if first == nil {
		return errors.New("the coordinators elected no leader")
	}
	c.after(0, func() { c.changeLeader(first, first.Term()) })
	return nil
}

// healthy returns the members that are free of faults, and have passed the guard.
func (c *control) healthy() (members []int) {
	for i := range c.members {
		if m := &c.members[i]; !m.out() && m.Status().CaughtUp {
			members = append(members, i)
		}
	}
	return members
}

func (c *control) quorum() bool { return len(c.healthy()) >= consensus.Majority(len(c.members)) }

// led reports whether there is a leader that will go on committing.
func (c *control) led() bool {
	return c.leader != nil && !c.members[c.leader.member].out() && c.quorum()
}

// changeLeader is told by Raft when a member begins to lead a term, and with zero when it ends.
func (c *control) changeLeader(m *raftsim.Member, term uint64) {
	switch l := c.latest; {
	case c.now < 0:
	case term != 0 && term > c.terms:
		c.depose()
		c.lead(m.Number, term)
	case term == 0 && l != nil && l.member == m.Number:
		l.gone = l.gone || !m.Running() || l.handingOver
		c.depose()
	}
}

// propose answers with errLost if the command may not take effect.
func (l *leader) propose(command registry.Command, answer func(registry.Coflow, error)) {
	c := l.c
	if c.latest != l {
		return
	}
	p := &proposal{command, answer}
	entry := binary.AppendUvarint(nil, uint64(len(c.proposals)))
	c.proposals = append(c.proposals, p)
	l.proposed = append(l.proposed, p)
	c.members[l.member].Do(func(node *consensus.Node, now coflow.Time) {
		if _, err := node.Propose(now, entry); err != nil {
			c.after(retryPause, func() { l.settle(p, registry.Coflow{}, errLost) })
		}
	})
}

func (l *leader) settle(p *proposal, result registry.Coflow, err error) {
	l.proposed = slices.DeleteFunc(l.proposed, func(other *proposal) bool { return other == p })
	p.settle(result, err)
}

func (p *proposal) settle(result registry.Coflow, err error) {
	answer := p.answer
	p.answer = nil
	if answer != nil {
		answer(result, err)
	}
}

// commit gives the registry each entry that is committed. One registry serves all the members, since package raftsim
// checks that their logs agree.
func (c *control) commit(by *raftsim.Member, e consensus.Entry) {
	if c.latest != nil && (by.Number != c.latest.member || by.Status().Term != c.latest.term) {
		c.depose()
	}
	if len(e.Data) == 0 {
		return
	}
	place, _ := binary.Uvarint(e.Data)
	p := c.proposals[place]
	c.proposals[place] = nil
	result, err := c.registry.Apply(c.now, p.command)
	if l := c.latest; l != nil {
		l.settle(p, result, err)
		c.after(0, l.proposeEndings) // the rest of the batch is applied first
	}
}

// startMemberFault starts a fault of one member, and returns what ends it.
func (c *control) startMemberFault(index int, f fault.Fault, old raftsim.Disk) (undo func()) {
	m := &c.members[index]
	counts := []*int{&m.dead}
	switch f.Kind {
	case fault.PauseLeader:
		counts = []*int{&m.paused}
	case fault.CutLeader:
		counts = []*int{&m.mute, &m.deaf}
	case fault.MuteLeader:
		counts = []*int{&m.mute}
	case fault.DeafenLeader:
		counts = []*int{&m.deaf}
	case fault.FullDisk:
		counts = []*int{&m.full}
	case fault.SlowDisk:
		counts = []*int{&m.slow}
	case fault.WipeMember, fault.RewindMember:
		m.ReplaceDisk(old)
	}
	if f.Kind != fault.SlowDisk {
		m.outUntil = max(m.outUntil, min(warmUp+f.End(), coflow.Never))
	}
	change := func(by int) {
		for _, count := range counts {
			*count += by
		}
		c.reconcile(m)
		c.renewLinks()
	}
	change(+1)
	return func() { change(-1) }
}

// reconcile makes a member's state that of the faults in force.
func (c *control) reconcile(m *member) {
	m.DiskFull = m.full > 0
	m.DiskLag = time.Duration(min(m.slow, 1)) * fault.DiskLag
	if m.dead > 0 {
		m.Kill()
		return
	}
	m.Start()
	if m.paused > 0 {
		m.Pause()
	} else {
		m.Resume()
	}
	// Clients give up on a leader that is paused, and find it again if it wakes before another is elected.
	if l := c.latest; l != nil && l.paused() {
		c.leader = nil
	} else if l != c.leader {
		c.leader = l
		c.leaderElected()
	}
}

// watchLog does what the daemon does for a leader besides proposing: it hands over if its disk fails, and confirms
// reads, which package raftsim checks.
func (l *leader) watchLog() {
	c := l.c
	m := &c.members[l.member]
	l.every(retryPause, func() {
		if c.latest != l {
			return
		}
		if c.Chaos {
			m.Confirm(func(bool) {})
		}
		if heirs := c.healthy(); m.DiskFull && m.Status().Problem != "" && len(heirs) > 0 {
			l.transfer(heirs[0])
		}
	})
}

func (l *leader) transfer(heir int) {
	l.handingOver = true
	name := l.c.members[heir].Name
	l.c.members[l.member].Do(func(node *consensus.Node, now coflow.Time) {
		_ = node.Transfer(now, name) // it fails only if one is under way
	})
}
