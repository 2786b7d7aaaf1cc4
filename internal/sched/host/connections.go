package host

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// No seal names a coflow's connections, and a program that has written and closed hears nothing more of its bytes. So an
// agent keeps a tally for each coflow, of the connections that it answers for: tunnels at their entrance, and connections
// in place where they were claimed. The tally is only in memory. Package verdict says what the leader makes of it.

const (
	// talliesPerReport keeps a report far below what the leader will read, also when all links have broken at once.
	talliesPerReport = 1 << 14
	// maxPastLosses bounds the losses that are remembered of coflows which have failed.
	maxPastLosses = 1 << 10
)

// A tallier is what a host keeps of tallies, apart from each coflow's own.
type tallier struct {
	queuedTallies []*hostCoflow // those whose tallies belong in the next reports
	// A restored backup may make a failed coflow active again, so its loss is repeated in each new epoch.
	pastLosses   []wire.CoflowTally
	repeatLosses bool
	refusedMoves map[coflow.Tenant]*refusedMoves
	// A tally is forgotten after its coflow's end. None that was in doubt belonged to a ticket newer than talliesWholeSince.
	talliesWholeSince coflow.Time
	closingsWait      bool // Some answer to a home waits for unread orders.
}

// A keptTally is one coflow's tally on this host.
type keptTally struct {
	coflow.Tally
	open   int  // connections that have begun, and not ended
	used   bool // There is something to tell of its own connections.
	queued bool // The coflow is in queuedTallies.
	atExit []exitTally

	wholeSince coflow.Time // The coflow may have had an earlier tally, if its ticket is older than this.
}

// An exitTally is the worst outcome of the tunnels that have come here from one entrance.
type exitTally struct {
	wire.CoflowTally
	reported bool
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

// OpenConnection returns a connection to which no program can write yet.
func (h *Host) OpenConnection(now coflow.Time, t coflow.Ticket) *Connection {
	return &Connection{coflow: h.coflowFor(now, t)}
}

// BeginConnection says that a program may write to a connection from now on. Its coflow waits for EndConnection.
func (h *Host) BeginConnection(now coflow.Time, conn *Connection) {
	c := conn.coflow
	if conn.stage != connectionOpened || !c.keepsTally() {
		return
	}
	conn.stage = connectionBegun
	if !c.tally.used {
		h.announceEntrance(c)
	}
	c.tally.used = true
	c.tally.open++
	if c.tally.open == 1 {
		h.queueTally(c)
		h.reportBy(h.pace.Urgent(now))
	}
}

// EndConnection says that a connection is over. Unless it was read to its end, Lose or Doubt must come first. Only the
// first call counts.
func (h *Host) EndConnection(now coflow.Time, conn *Connection) {
	if c := conn.coflow; conn.AtStake() {
		c.tally.open--
		c.tally.Bytes = c.counts.Entered()
		h.queueTally(c)
		h.reportIfOver(now, c)
	}
	conn.stage = connectionEnded
}

// Lose says that one of a coflow's connections has ended with bytes unread.
func (h *Host) Lose(now coflow.Time, t coflow.Ticket, cause string) {
	h.worsen(now, h.coflowFor(now, t), coflow.Lost, cause)
}

// Doubt says that one of a coflow's connections may have ended with bytes unread, and that this agent cannot tell.
func (h *Host) Doubt(now coflow.Time, t coflow.Ticket, cause string) {
	h.worsen(now, h.coflowFor(now, t), coflow.InDoubt, cause)
}

// BreakAtExit says how a tunnel from another host has ended here, since its entrance may not live to tell.
func (h *Host) BreakAtExit(now coflow.Time, t coflow.Ticket, entrance coflow.Host, outcome coflow.Outcome, cause string) {
	c := h.coflowFor(now, t)
	if !c.keepsTally() {
		return
	}
	i := slices.IndexFunc(c.tally.atExit, func(e exitTally) bool { return e.Entrance == entrance })
	if i < 0 {
		i = len(c.tally.atExit)
		c.tally.atExit = append(c.tally.atExit, exitTally{CoflowTally: wire.CoflowTally{Coflow: c.id, AtExit: true, Entrance: entrance}})
	}
	if e := &c.tally.atExit[i]; outcome > e.Outcome {
		e.Outcome, e.Cause, e.reported = outcome, causeForJob(cause), false
		h.queueTally(c)
		h.reportBy(h.pace.Urgent(now))
	}
}

// LoseInbound follows the failure of a tunnel's flow to this host. Bytes that have arrived prove a loss, even if the
// entrance has died without a word.
func (h *Host) LoseInbound(now coflow.Time, in *Inbound, err error) {
	if in.Key.Flow >= coflow.FirstTunnelFlow && in.offset > 0 {
		h.worsen(now, in.coflow, coflow.Lost, err.Error())
	}
}

// flowNames matches what errors say of a connection's flows, whose numbers mean nothing to a job.
var flowNames = regexp.MustCompile(`coflow \d+ flow \d+ attempt \d+: (the flow was aborted by its \w+: )?`)

func causeForJob(cause string) string {
	cause = flowNames.ReplaceAllString(cause, "")
	return cmp.Or(strings.ToValidUTF8(cause[:min(len(cause), coflow.MaxCause)], ""), "no reason was given")
}

// worsen keeps the first cause of the worst outcome.
func (h *Host) worsen(now coflow.Time, c *hostCoflow, to coflow.Outcome, cause string) {
	if to <= c.tally.Outcome || !c.keepsTally() {
		return
	}
	c.tally.Outcome, c.tally.Cause, c.tally.used = to, causeForJob(cause), true
	h.queueTally(c)
	h.reportBy(h.pace.Urgent(now))
}

func (h *Host) queueTally(c *hostCoflow) {
	if !c.tally.queued {
		c.tally.queued = true
		h.queuedTallies = append(h.queuedTallies, c)
	}
}

// takeTallies returns the tallies that are due, and whether some did not fit one report. For a full report all are due.
func (h *Host) takeTallies(full bool) (tallies []wire.CoflowTally, more bool) {
	if full {
		for _, c := range h.coflows {
			for i := range c.tally.atExit {
				c.tally.atExit[i].reported = false
			}
			if c.tally.used || len(c.tally.atExit) > 0 {
				h.queueTally(c)
			}
		}
	}
	if h.repeatLosses {
		tallies, h.repeatLosses = slices.Clone(h.pastLosses), false
	}
	h.queuedTallies = slices.DeleteFunc(h.queuedTallies, func(c *hostCoflow) bool {
		routine := !full && c.tally.Outcome == coflow.Clean && !slices.ContainsFunc(c.tally.atExit, func(e exitTally) bool { return !e.reported })
		switch {
		case c.state.Ended():
		case routine && c.told.waits: // The row says Held meanwhile.
			return false
		case len(tallies) >= talliesPerReport:
			more = true
			h.markChanged(c)
			return false
		default:
			tallies = c.tally.report(tallies, c.id, c.ticket.Turnover)
			h.markChanged(c)
			if routine {
				h.quota.SpendRows(c.ticket.Tenant, 1)
			}
		}
		c.tally.queued = false
		return true
	})
	return tallies, more
}

// report appends what the leader has yet to hear.
func (t *keptTally) report(tallies []wire.CoflowTally, id coflow.ID, turnover uint32) []wire.CoflowTally {
	if t.used {
		tallies = append(tallies, wire.CoflowTally{Coflow: id, Tally: t.Tally, Open: t.open > 0, Turnover: turnover})
	}
	for i := range t.atExit {
		if e := &t.atExit[i]; !e.reported {
			tallies, e.reported = append(tallies, e.CoflowTally), true
		}
	}
	return tallies
}

// keepLoss follows the end of a coflow.
func (h *Host) keepLoss(c *hostCoflow) {
	if c.tally.used && c.state != coflow.Complete {
		h.talliesWholeSince = max(h.talliesWholeSince, c.since)
	}
	keep := func(t wire.CoflowTally) {
		if t.Outcome == coflow.Lost && !c.state.Finished() {
			h.pastLosses = append(h.pastLosses[max(len(h.pastLosses)+1-maxPastLosses, 0):], t)
		}
	}
	keep(wire.CoflowTally{Coflow: c.id, Tally: c.tally.Tally})
	for _, e := range c.tally.atExit {
		keep(e.CoflowTally)
	}
}

// RecallEntrances takes the coflows for which earlier agents took connections, and whose registrations do not show that.
func (h *Host) RecallEntrances(ids []coflow.ID) {
	doubt := coflow.Tally{Outcome: coflow.InDoubt, Cause: "its agent has restarted since it took a connection"}
	for _, id := range ids {
		h.pastLosses = append(h.pastLosses, wire.CoflowTally{Coflow: id, Tally: doubt})
	}
}

// repeatLossesAfterRestore takes a lease, before its fence is adopted.
func (h *Host) repeatLossesAfterRestore(now coflow.Time, l *wire.Lease) {
	if l.Fence.Epoch != h.fence.Epoch && len(h.pastLosses) > 0 {
		h.repeatLosses = true
		h.reportBy(now)
	}
}
