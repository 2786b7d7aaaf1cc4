package raftsim

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/consensus"
)

// diskRetryPeriod paces the attempts at a write to a full disk.
const diskRetryPeriod = 50 * time.Millisecond

var (
	errFull = errors.New("no space left on device")
	// wallStart is the wall time at the virtual clock's zero.
	wallStart = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)
)

// A Member is one coordinator's machine, with the part of the daemon that package replica plays.
type Member struct {
	consensus.Member
	Number int

	// These may be set at any time.
	TrustDisk bool
	DiskFull  bool
	DiskLag   time.Duration
	Unread    []string        // the members whose messages it is said to have left in its sockets
	Memo      *consensus.Memo // This outlives ReplaceDisk. If it is nil, the member keeps none.

	cluster   *Cluster
	disk      Disk
	forgetful bool
	run
}

// A run is what a member loses when it is killed.
type run struct {
	node        *consensus.Node // nil while it is down
	incarnation uint64
	paused      bool
	backlog     []func() // what has become due during a pause
	tickAt      coflow.Time
	writing     *consensus.Write

	term              uint64 // that it leads, or zero
	applied, checksum uint64
	round             uint64
	reads             []read
}

// A read waits for a round of Confirm.
type read struct {
	round, committed uint64 // the latter is the cluster's, when the read began
	done             func(confirmed bool)
}

// A Disk is a member's files. As in package wal, the snapshot is saved apart from the log.
type Disk struct {
	snapshot  consensus.Snapshot
	log       consensus.Disk
	departure *consensus.HardState // See consensus.Output.
	departed  uint64               // the incarnation that saved it
}

func (d Disk) clone() Disk {
	d.log.Entries = slices.Clone(d.log.Entries)
	return d
}

func (d *Disk) saveSnapshot(s *consensus.Snapshot) {
	if s == nil || !d.snapshot.Before(s.Position) {
		return
	}
	d.snapshot = *s
	compacted := d.log
	if !compacted.Compact(*s) {
		d.log = compacted
	}
}

// CopyDisk returns the disk as it is now.
func (m *Member) CopyDisk() Disk { return m.disk.clone() }

// ReplaceDisk kills the member, and gives it an old disk, or with the zero value an empty one.
func (m *Member) ReplaceDisk(d Disk) {
	m.Kill()
	m.disk = d.clone()
	m.forgetful = true
}

// Forgetful reports whether the member's disk has been replaced, and it has not caught up since.
func (m *Member) Forgetful() bool { return m.forgetful }

// Running reports whether the member has been started and not killed.
func (m *Member) Running() bool { return m.node != nil }

// Term returns the term that the member leads, or zero.
func (m *Member) Term() uint64 { return m.term }

// Status is the zero value while the member is down.
func (m *Member) Status() consensus.Status {
	if m.node == nil {
		return consensus.Status{}
	}
	return m.node.Status()
}

// Start does nothing to a member that runs.
func (m *Member) Start() {
	if m.node != nil {
		return
	}
	c := m.cluster
	c.runs++
	now := c.cfg.Clock.Now()
	m.disk.log.Compact(m.disk.snapshot)
	if d := m.disk.departure; d != nil {
		m.disk.log.State.Witnesses, m.disk.log.State.Left = d.Witnesses, d.Left
	}
	m.incarnation = c.runs
	m.node = consensus.New(now, consensus.Config{
		Memo: *cmp.Or(m.Memo, new(consensus.Memo)),
		Self: m.Member, Members: c.configured, Incarnation: m.incarnation, SnapshotBytes: c.cfg.SnapshotBytes,
		TrustDisk: m.TrustDisk, Started: wallStart.Add(now), HasUnread: func(from string) bool { return slices.Contains(m.Unread, from) },
	}, m.disk.clone().log)
	c.restore(m, &m.disk.snapshot)
	m.tickAt = coflow.Never
	m.Do((*consensus.Node).Tick)
}

// Kill cuts the member's power. A write in progress reaches the disk whole, as far as its snapshot, or not at all.
func (m *Member) Kill() {
	if w := m.writing; w != nil && !m.DiskFull {
		switch m.cluster.cfg.Dice.IntN(3) {
		case 0:
			m.persist(w)
		case 1:
			m.disk.saveSnapshot(w.Snapshot)
		}
	}
	ended := m.run
	m.run = run{}
	m.endTerm(ended.term, ended.reads)
}

// Leave begins to stop the member in good order. Kill it afterwards.
func (m *Member) Leave() {
	m.Do(func(node *consensus.Node, now coflow.Time) { node.Leave(now, wallStart.Add(now)) })
}

// Pause freezes the member. What it is sent meanwhile waits for Resume.
func (m *Member) Pause() { m.paused = m.node != nil }

// Resume ends a pause.
func (m *Member) Resume() {
	backlog := m.backlog
	m.paused = false
	m.backlog = nil
	for _, do := range backlog {
		do()
	}
}

// Confirm asks whether the member still leads, and calls done once with the answer.
func (m *Member) Confirm(done func(confirmed bool)) {
	if m.term == 0 {
		done(false)
		return
	}
	m.round++
	round := m.round
	m.reads = append(m.reads, read{round, m.cluster.Committed(), done})
	m.Do(func(node *consensus.Node, now coflow.Time) { node.Confirm(now, round) })
}

// Do lends out the member's core, and then does what that wants. It waits for the end of a pause, and does nothing
// if the member is down.
func (m *Member) Do(use func(node *consensus.Node, now coflow.Time)) {
	if m.node == nil {
		return
	}
	if m.paused {
		m.backlog = append(m.backlog, func() { m.Do(use) })
		return
	}
	c := m.cluster
	node := m.node
	use(node, c.cfg.Clock.Now())
	out := node.Output()
	for _, message := range out.Messages {
		c.send(m, message)
	}
	if out.Memo != nil && m.Memo != nil {
		m.Memo = out.Memo
	}
	if out.Write != nil {
		m.writing = out.Write
		m.after(c.cfg.WriteTime+m.DiskLag, m.finishWrite)
	}
	if state := out.Departure; state != nil {
		m.after(c.cfg.WriteTime, func(node *consensus.Node, now coflow.Time) {
			m.disk.departure, m.disk.departed = state, m.incarnation
			node.DepartureSaved(now)
		})
	}
	m.scheduleTick()
	m.forgetful = m.forgetful && !node.Status().CaughtUp

	// The callbacks come last, because they may come back here.
	news := m.applyOutput(out)
	confirmed := m.takeReads(out.Confirmed)
	for _, e := range news {
		c.cfg.Committed(m, e)
	}
	for _, r := range confirmed {
		r.done(true)
	}
	if m.node == node {
		m.followLeadership()
	}
}

// after calls do on the core of this run, if that lasts so long.
func (m *Member) after(d time.Duration, do func(node *consensus.Node, now coflow.Time)) {
	incarnation := m.incarnation
	m.cluster.cfg.Clock.After(d, func() {
		if m.incarnation == incarnation {
			m.Do(do)
		}
	})
}

func (m *Member) scheduleTick() {
	due := m.node.Due()
	if due >= m.tickAt {
		return
	}
	m.tickAt = due
	m.after(max(due-m.cluster.cfg.Clock.Now(), 0), func(node *consensus.Node, now coflow.Time) {
		if m.tickAt == due {
			m.tickAt = coflow.Never
			node.Tick(now)
		}
	})
}

func (m *Member) finishWrite(node *consensus.Node, now coflow.Time) {
	if m.DiskFull {
		node.WriteFailed(errFull)
		m.after(diskRetryPeriod, m.finishWrite)
		return
	}
	m.persist(m.writing)
	m.writing = nil
	if m.disk.departed != m.incarnation {
		m.disk.departure = nil
	}
	node.Written(now)
}

func (m *Member) persist(w *consensus.Write) {
	m.disk.saveSnapshot(w.Snapshot)
	if err := m.disk.log.Apply(w); err != nil {
		m.cluster.violate("on %s's disk, %v", m.Name, err)
	}
}

// applyOutput plays the state machine, and returns the entries that Config.Committed should be told of.
func (m *Member) applyOutput(out consensus.Output) (news []consensus.Entry) {
	c := m.cluster
	if out.Restore != nil {
		c.restore(m, out.Restore)
	}
	for _, e := range out.Committed {
		if c.apply(m, e) && c.cfg.Committed != nil {
			news = append(news, e)
		}
	}
	if snapshot := out.Capture; snapshot != nil {
		snapshot.State = binary.BigEndian.AppendUint64(nil, m.checksum)
		m.after(c.cfg.WriteTime, func(node *consensus.Node, _ coflow.Time) {
			m.disk.saveSnapshot(snapshot)
			node.Compact(snapshot)
		})
	}
	return news
}

// takeReads returns the reads that a round has confirmed.
func (m *Member) takeReads(round uint64) (confirmed []read) {
	for len(m.reads) > 0 && m.reads[0].round <= round {
		if m.applied < m.reads[0].committed {
			m.cluster.violate("%s confirmed a read at entry %d, after entry %d was committed", m.Name, m.applied, m.reads[0].committed)
		}
		confirmed = append(confirmed, m.reads[0])
		m.reads = m.reads[1:]
	}
	return confirmed
}

func (m *Member) followLeadership() {
	term := m.node.Leading()
	if term == m.term {
		return
	}
	ended := m.term
	reads := m.reads
	m.term = term
	m.reads = nil
	m.endTerm(ended, reads)
	if term == 0 {
		return
	}
	m.cluster.noteLeader(m, term)
	if m.cluster.cfg.Leading != nil {
		m.cluster.cfg.Leading(m, term)
	}
}

func (m *Member) endTerm(term uint64, reads []read) {
	if term != 0 && m.cluster.cfg.Leading != nil {
		m.cluster.cfg.Leading(m, 0)
	}
	for _, r := range reads {
		r.done(false)
	}
}
