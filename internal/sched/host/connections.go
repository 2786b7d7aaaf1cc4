package host

import (
	"fmt"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host/lease"
	"github.com/shufflefair/shufflefair/internal/sched/host/outcome"
	"github.com/shufflefair/shufflefair/internal/sched/host/pace"
	"github.com/shufflefair/shufflefair/internal/sched/host/quota"
	"github.com/shufflefair/shufflefair/internal/sched/host/tally"
)

// talliesPerReport keeps a report far below what the leader will read, also when all links have broken at once.
const talliesPerReport = 1 << 14

// Connections keeps a coflow from completing while this host may still take, or still has, connections for it. How they
// ended goes into the coflow's tally (package tally), and from there to the leader.
type Connections struct {
	Fences Fences

	queued      []*hostCoflow // those whose tallies belong in the next reports
	unread      tally.Unread  // see DelaySeals
	refused     tally.Refused
	formerHolds map[coflow.ID]int // holds on coflows of earlier lives that have not been released

	// These are for wire.Report.HadConnections.
	tallied                      outcome.Recent[struct{}]
	talliedRevived, sawHostLeave bool

	coflows *Coflows
	terms   *lease.Terms
	timer   *pace.Timer
}

// Hold says that this host takes tunnels for a coflow, which then cannot complete until Release.
func (cn *Connections) Hold(now coflow.Time, t coflow.Ticket) error {
	if err := cn.coflows.Admit(t.Coflow, t.Tenant); err != nil {
		return err
	}
	c := cn.coflows.forTicket(now, t)
	switch {
	case c.state.Ended():
		return fmt.Errorf("coflow %d: %w", c.id, c.endError())
	case cn.isFenced(c):
		return fmt.Errorf("coflow %d takes no more tunnels: %w", c.id, ErrNotSealed)
	}
	c.holds++
	cn.coflows.noteRankChanged(now, c)
	return nil
}

func (cn *Connections) isFenced(c *hostCoflow) bool {
	_, fenced := cn.Fences.all.Find(c.id)
	return fenced || c.seal != nil
}

// Release undoes one Hold.
func (cn *Connections) Release(now coflow.Time, id coflow.ID) {
	if cn.releaseFormer(id) {
		return
	}
	if c := cn.coflows.byID[id]; c != nil && c.holds > 0 {
		c.holds--
		cn.coflows.noteChanged(c)
		cn.reportIfOver(now, c)
	}
}

// releaseFormer reports whether a Release may be that of a hold from an earlier life, and if so counts it as that.
func (cn *Connections) releaseFormer(id coflow.ID) bool {
	if cn.formerHolds[id] == 0 {
		return false
	}
	cn.formerHolds[id]--
	if cn.formerHolds[id] == 0 {
		delete(cn.formerHolds, id)
	}
	return true
}

// ForgivesLosses reports whether this host has heard that no lost connection can fail a coflow any more.
func (cn *Connections) ForgivesLosses(now coflow.Time, t coflow.Ticket) bool {
	c := cn.coflows.forTicket(now, t)
	return c.seal != nil && c.seal.AcceptBroken || c.state.Ended()
}

// reportIfOver reports at once that a coflow with tunnels has nothing left here, since its completion may wait for
// that.
func (cn *Connections) reportIfOver(now coflow.Time, c *hostCoflow) {
	if c.holds == 0 && c.awaited() == 0 {
		cn.timer.ReportUrgently(now)
	}
}

// A Connection is something that may take a program's bytes for a coflow: a tunnel, one binding of a pooled connection,
// a claim in place, or a port at which the kernel accepts connections before the agent sees them.
type Connection struct {
	coflow *hostCoflow
	stage  connectionStage
}

type connectionStage uint8

const (
	connectionOpened connectionStage = iota
	connectionBegun
	connectionEnded
)

// AtStake reports whether the connection has begun, and not ended.
func (c *Connection) AtStake() bool { return c.stage == connectionBegun }

func (c *hostCoflow) keepsTally() bool { return !c.state.Ended() && !c.id.Standing() }

// Open returns a connection to which no program can write yet.
func (cn *Connections) Open(now coflow.Time, t coflow.Ticket) *Connection {
	return &Connection{coflow: cn.coflows.forTicket(now, t)}
}

// Begin says that a program may write to a connection from now on. Its coflow waits for End.
func (cn *Connections) Begin(now coflow.Time, conn *Connection) {
	c := conn.coflow
	if conn.stage != connectionOpened || !c.keepsTally() {
		return
	}
	conn.stage = connectionBegun
	c.tally.Begin()
	if c.tally.Open() == 1 {
		cn.queueTally(c)
		cn.timer.ReportUrgently(now)
	}
}

// End says that a connection is over. Unless it was read to its end, Lose or Doubt must come first. Only the
// first call counts.
func (cn *Connections) End(now coflow.Time, conn *Connection) {
	if c := conn.coflow; conn.AtStake() {
		c.tally.End(c.counts.Entered())
		cn.queueTally(c)
		cn.reportIfOver(now, c)
	}
	conn.stage = connectionEnded
}

// Lose says that one of a coflow's connections has ended with bytes unread.
func (cn *Connections) Lose(now coflow.Time, t coflow.Ticket, cause string) {
	cn.worsen(now, cn.coflows.forTicket(now, t), coflow.Lost, cause)
}

// Doubt says that one of a coflow's connections may have ended with bytes unread, and that this agent cannot tell.
func (cn *Connections) Doubt(now coflow.Time, t coflow.Ticket, cause string) {
	cn.worsen(now, cn.coflows.forTicket(now, t), coflow.InDoubt, cause)
}

// BreakAtExit says how a tunnel from another host has ended here, since its entrance may not live to tell.
func (cn *Connections) BreakAtExit(now coflow.Time, t coflow.Ticket, entrance coflow.Host, outcome coflow.Outcome, cause string) {
	c := cn.coflows.forTicket(now, t)
	if !c.keepsTally() {
		return
	}
	news := c.tally.WorsenAtExit(c.id, entrance, outcome, cause)
	if news {
		cn.queueTally(c)
		cn.timer.ReportUrgently(now)
	}
}

// LoseInbound follows the failure of a tunnel's flow to this host. Bytes that have arrived prove a loss, even if the
// entrance has died without a word.
func (cn *Connections) LoseInbound(now coflow.Time, in *Inbound, err error) {
	if in.Key.Flow >= coflow.FirstTunnelFlow && in.offset > 0 {
		cn.worsen(now, in.coflow, coflow.Lost, err.Error())
	}
}

func (cn *Connections) worsen(now coflow.Time, c *hostCoflow, to coflow.Outcome, cause string) {
	if !c.keepsTally() {
		return
	}
	news := c.tally.Worsen(to, cause)
	if news {
		cn.queueTally(c)
		cn.timer.ReportUrgently(now)
	}
}

func (cn *Connections) queueTally(c *hostCoflow) {
	if !c.tallyQueued {
		c.tallyQueued = true
		cn.tallied.Put(c.id, struct{}{})
		cn.queued = append(cn.queued, c)
	}
}

// fill puts into a report what is due, and returns whether some tallies did not fit.
func (cn *Connections) fill(r *wire.Report, rates *quota.Buckets) (more bool) {
	r.RefusedMoves = cn.refused.Take(r.Full)
	r.HadConnections = cn.talliedRevived || cn.sawHostLeave
	r.Unread = cn.unread.Oldest()
	r.Tallies, more = cn.takeTallies(r.Full, rates)
	return more
}

// takeTallies returns the tallies that are due, and whether some did not fit one report. For a full report all are due.
func (cn *Connections) takeTallies(full bool, rates *quota.Buckets) (tallies []wire.CoflowTally, more bool) {
	if full {
		for _, c := range cn.coflows.all {
			due := c.tally.Repeat()
			if due {
				cn.queueTally(c)
			}
		}
	}
	tallies = cn.coflows.pastTallies.Take()
	cn.queued = slices.DeleteFunc(cn.queued, func(c *hostCoflow) bool {
		routine := !full && c.tally.IsRoutine()
		switch {
		case c.state.Ended():
		case routine && c.told.waits: // The row says Held meanwhile.
			return false
		case len(tallies) >= talliesPerReport:
			more = true
			cn.coflows.noteChanged(c)
			return false
		default:
			tallies = c.tally.Report(tallies, c.id, c.ticket.Turnover)
			cn.coflows.noteChanged(c)
			if routine {
				rates.SpendRows(c.ticket.Tenant, 1)
			}
		}
		c.tallyQueued = false
		return true
	})
	return tallies, more
}

// HostHasLeft says that the cluster has lost a host, and with it what that knew of its connections.
func (cn *Connections) HostHasLeft() { cn.sawHostLeave = true }

// hear takes a lease, and the fence of the one before it.
func (cn *Connections) hear(now coflow.Time, l *wire.Lease, previous wire.Fence) {
	if l.Fence.Epoch != previous.Epoch {
		cn.talliedRevived = false
		due := cn.coflows.pastTallies.Repeat()
		if due {
			cn.timer.ReportBy(now)
		}
	}
	cn.Fences.hear(l, cn.unread.Any())
	cn.talliedRevived = cn.talliedRevived || slices.ContainsFunc(l.Revived, cn.tallied.MayHave)
	if l.Prompt && !cn.unread.Any() { // A delay's end brings a report, and an earlier one would only bring another prompt.
		cn.timer.ReportUrgently(now)
	}
}

// forgetLife comes before the coflows of that life are forgotten.
func (cn *Connections) forgetLife() {
	cn.refused = tally.Refused{}
	cn.Fences.forget()
	for _, c := range cn.coflows.all {
		if c.holds > 0 {
			cn.formerHolds[c.id] += c.holds
		}
	}
}
