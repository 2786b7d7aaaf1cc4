package host

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// No seal names a coflow's connections, and a program that has written and closed hears nothing more of its bytes. So
// agents must prove that every connection ended well. An agent keeps a tally for each coflow, of the connections that it
// answers for: tunnels at their entrance, and connections in place where they were claimed. The leader completes the coflow only if
// each tally is settled and has no loss. An agent that dies with a connection open leaves a tally that nobody will settle.
//
// A tally must outlive its agent even if no leader has heard it, so it is kept in three places:
//
//   - The leader saves it in checkpoints.
//   - The agent writes it to its ledger before a program can use the connection, and its successor reports it.
//   - A tunnel's exit is shown the entrance's tally, and counts the connections that it has finished. It tells the leader
//     both when the entrance may have died. That can prove that the entrance died with nothing left to lose.
//
// A tally of tunnels also has their bytes, since the marks on the entrance's disk may be lost while its ledger is not.
//
// Only the ledger is certain to have every connection. Each report says how far back it goes, and an older coflow fails
// if the host may have been its entrance.

const (
	// talliesPerReport keeps a report far below what the leader will read, also when all links have broken at once.
	talliesPerReport = 1 << 14
	// maxTallies bounds the tallies of other agents that a host keeps for one coflow. It ignores further ones.
	maxTallies = 1 << 15
	// maxWithAccounts is that bound for accounts, which must crowd out no tally, here or at the leader.
	maxWithAccounts = 1 << 12
)

// A tallier is what a host keeps of tallies, apart from each coflow's own.
type tallier struct {
	kernel         uint64 // See InheritKernel.
	recordsBegin   coflow.Time
	recordsFrom    coflow.ID
	ledger         uint64       // See NameLedger.
	spared         []Spared     // See DoubtTenants.
	blank          bool         // See StartBlank.
	queuedTallies  []*keptTally // those that belong in the next reports
	unsavedTallies []*keptTally
}

// coflowTallies are the tallies that a host keeps of one coflow.
type coflowTallies struct {
	byOwner map[tallyOwner]*keptTally
	all     []*keptTally // the same, the oldest first, since a map's order would make runs differ
	queued  int          // how many of them wait for a report
	loss    string       // the first that this agent has learned of
}

// A tallyOwner tells one of a coflow's tallies from the others.
type tallyOwner struct {
	host                         coflow.Host
	incarnation, kernel, witness uint64
}

// A keptTally is this agent's own tally, a predecessor's, or what this host has witnessed of an entrance's.
type keptTally struct {
	wire.CoflowTally
	coflow  *hostCoflow
	needed  bool // The leader needs it. That is not so of a witnessed tally while its entrance can report for itself.
	queued  bool // It is in queuedTallies.
	unsaved bool // It is in unsavedTallies.
}

// A Connection is something that may take a program's bytes for a coflow: a tunnel, one binding of a pooled connection,
// a claim in place, or a port at which the kernel accepts connections before the agent sees them.
type Connection struct {
	tally        *keptTally // nil if the coflow keeps no tallies
	begun, ended bool
}

// Tally returns what a tunnel's exit must be shown. It counts this connection. It lacks Over, which would be
// misleading without the Loss.
func (c *Connection) Tally() coflow.Tally {
	if c.tally == nil {
		return coflow.Tally{}
	}
	t := c.tally
	return coflow.Tally{Host: t.Host, Incarnation: t.Incarnation, Opened: t.Opened, Begun: t.Begun, Unused: t.Unused}
}

// AtStake reports whether the connection has begun, and not ended.
func (c *Connection) AtStake() bool { return c.begun && !c.ended }

// OpenConnection counts a tunnel's connection or port, to which no program can write yet. EndConnection must follow.
func (h *Host) OpenConnection(now coflow.Time, t coflow.Ticket) *Connection {
	return h.openConnection(now, t, 0)
}

// OpenInPlace is OpenConnection for a connection in place, which the next agent can inherit.
func (h *Host) OpenInPlace(now coflow.Time, t coflow.Ticket) *Connection {
	return h.openConnection(now, t, h.kernel)
}

func (h *Host) openConnection(now coflow.Time, t coflow.Ticket, kernel uint64) *Connection {
	tally := h.ownTally(h.coflowFor(now, t), kernel)
	if tally != nil {
		tally.Opened++
		h.tallyChanged(tally)
	}
	return &Connection{tally: tally}
}

// BeginConnection says that a program may write to a connection from now on. If the agent dies before it has ended the
// connection, the coflow fails.
func (h *Host) BeginConnection(now coflow.Time, c *Connection) {
	if c.tally == nil || c.begun || c.ended {
		return
	}
	if c.tally.Settled() {
		h.reportBy(h.pace.Urgent(now))
	}
	c.begun = true
	c.tally.Begun++
	h.tallyChanged(c.tally)
}

// EndConnection says that a connection is over. If it has ended with bytes untaken, Lose must come first. Only the first
// call counts.
func (h *Host) EndConnection(now coflow.Time, c *Connection) { h.endConnection(now, c, !c.begun) }

// ClosePort ends a Connection that stands for a port. Each connection that the port has taken must have begun.
func (h *Host) ClosePort(now coflow.Time, c *Connection) { h.endConnection(now, c, true) }

func (h *Host) endConnection(now coflow.Time, c *Connection, unused bool) {
	if c.tally == nil || c.ended {
		return
	}
	c.ended = true
	if c.begun {
		c.tally.Over++
	} else if c.tally.Kernel == 0 { // The leader would take it for one that may yet begin.
		c.tally.Begun++
		c.tally.Over++
	}
	if unused {
		c.tally.Unused++
	}
	if c.tally.Kernel == 0 {
		c.tally.Bytes = max(c.tally.Bytes, c.tally.coflow.marks.entered)
	}
	h.tallyChanged(c.tally)
	h.reportIfOver(now, c.tally.coflow)
}

// Lose says that one of a coflow's connections has ended with bytes untaken, or that its fate is unknown. The coflow
// fails once it is sealed, unless the seal accepts that.
func (h *Host) Lose(now coflow.Time, t coflow.Ticket, reason string) {
	h.lose(now, h.coflowFor(now, t), reason)
}

// LoseInbound follows the failure of a tunnel's flow to this host. Bytes that have arrived prove a loss, even if the
// entrance has died without a word.
func (h *Host) LoseInbound(now coflow.Time, in *Inbound, err error) {
	if in.Key.Flow >= coflow.FirstTunnelFlow && in.offset > 0 {
		h.lose(now, in.coflow, err.Error())
	}
}

// flowNames matches what errors say of a connection's flows, whose numbers mean nothing to a job.
var flowNames = regexp.MustCompile(`coflow \d+ flow \d+ attempt \d+: (the flow was aborted by its \w+: )?`)

func (h *Host) lose(now coflow.Time, c *hostCoflow, reason string) {
	if c.tallies.loss != "" || h.ownTally(c, 0) == nil {
		return
	}
	reason = flowNames.ReplaceAllString(reason, "")
	c.tallies.loss = cmp.Or(strings.ToValidUTF8(reason[:min(len(reason), coflow.MaxLoss)], ""), "no reason was given")
	// Each of this agent's tallies bears the loss, so that none can be seen to settle without it.
	for _, kernel := range []uint64{0, h.kernel} {
		tally := h.ownTally(c, kernel)
		tally.Loss = c.tallies.loss
		h.tallyChanged(tally)
	}
	h.reportBy(h.pace.Urgent(now))
}

// Witness takes the tally that came with a tunnel to this host. Witnessed must follow.
func (h *Host) Witness(now coflow.Time, t coflow.Ticket, shown coflow.Tally) {
	h.keepTally(h.coflowFor(now, t), wire.CoflowTally{Witness: h.config.Incarnation, Tally: shown})
}

// Witnessed says whether the tunnel that came with a tally has ended well, with both directions acknowledged.
func (h *Host) Witnessed(now coflow.Time, id coflow.ID, shown coflow.Tally, finished bool) {
	c := h.coflowsByID[id]
	if c == nil {
		return
	}
	tally := c.tallies.byOwner[tallyOwner{shown.Host, shown.Incarnation, shown.Kernel, h.config.Incarnation}]
	switch {
	case tally == nil:
	case finished:
		tally.Finished++
		h.tallyChanged(tally)
	default:
		h.relayTally(now, tally)
	}
}

// GiveAccount keeps one end's account of a binding that the given tally counts. The digest must not be 0. An exit gives at most
// one, and only of a binding that it has not finished. An entrance's is reported by its successor, since it speaks for itself until then.
func (h *Host) GiveAccount(now coflow.Time, id coflow.ID, of coflow.Tally, end wire.Ends, digest uint64) {
	c := h.coflowsByID[id]
	if c == nil {
		return
	}
	if account := h.keepTally(c, wire.CoflowTally{Tally: of, Witness: digest, Ends: end}); account != nil && end == wire.Exit {
		h.relayTally(now, account)
	}
}

// InheritKernel names the kernel's state of the connections in place, with a number other than 0. It follows
// RestoreTallies, and comes before the first OpenInPlace. The agent must then begin all connections that it finds in
// the kernel before its next Step, since that settles the tallies of those predecessors which had the same state.
func (h *Host) InheritKernel(kernel uint64) {
	h.kernel = kernel
	for _, c := range h.coflows {
		for _, tally := range c.tallies.all {
			if tally.Kernel == kernel && !tally.Settled() {
				tally.Over = tally.Begun
				h.tallyChanged(tally)
			}
		}
	}
}

// ownTally returns nil if the coflow is standing or has ended.
func (h *Host) ownTally(c *hostCoflow, kernel uint64) *keptTally {
	own := coflow.Tally{Host: h.config.Host, Incarnation: h.config.Incarnation, Kernel: kernel, Loss: c.tallies.loss}
	return h.keepTally(c, wire.CoflowTally{Tally: own})
}

// keepTally merges a tally into the one that the host keeps, and returns that. It returns nil if the host keeps none.
func (h *Host) keepTally(c *hostCoflow, news wire.CoflowTally) *keptTally {
	if c.state.Ended() || c.id.Standing() {
		return nil
	}
	news.Coflow = c.id
	owner := tallyOwner{news.Host, news.Incarnation, news.Kernel, news.Witness}
	tally := c.tallies.byOwner[owner]
	if tally != nil {
		before := tally.CoflowTally
		tally.Tally = tally.Merge(news.Tally)
		tally.Finished = max(tally.Finished, news.Finished)
		tally.Ends |= news.Ends
		if tally.CoflowTally != before {
			h.tallyChanged(tally)
		}
		return tally
	}
	if news.Witness != 0 && len(c.tallies.all) >= maxTallies || news.Ends != 0 && len(c.tallies.all) >= maxWithAccounts {
		return nil
	}
	if c.tallies.byOwner == nil {
		c.tallies.byOwner = map[tallyOwner]*keptTally{}
	}
	tally = &keptTally{CoflowTally: news, coflow: c, needed: news.Witness == 0}
	c.tallies.byOwner[owner] = tally
	c.tallies.all = append(c.tallies.all, tally)
	h.tallyChanged(tally)
	return tally
}

// tallyChanged has a tally saved, and puts it into the next report if the leader needs it.
func (h *Host) tallyChanged(tally *keptTally) {
	if tally.coflow.state.Ended() {
		return
	}
	if !tally.unsaved {
		tally.unsaved = true
		h.unsavedTallies = append(h.unsavedTallies, tally)
	}
	h.queueTally(tally)
}

// Telling the leader.

func (h *Host) queueTally(tally *keptTally) {
	if tally.needed && !tally.queued {
		tally.queued = true
		tally.coflow.tallies.queued++
		h.queuedTallies = append(h.queuedTallies, tally)
	}
}

// relayTally has the leader told a tally soon, and whenever it changes from then on.
func (h *Host) relayTally(now coflow.Time, tally *keptTally) {
	if !tally.needed {
		tally.needed = true
		h.queueTally(tally)
		h.reportBy(h.pace.Change(now))
	}
}

// relayTalliesOf has the leader told what this host has witnessed of an entrance that may have died.
func (h *Host) relayTalliesOf(now coflow.Time, peer coflow.Host) {
	for _, c := range h.coflows {
		for _, tally := range c.tallies.all {
			if tally.Host == peer {
				h.relayTally(now, tally)
			}
		}
	}
}

// takeTallies returns the tallies that are due, and whether some did not fit one report. For a full report all are due.
func (h *Host) takeTallies(full bool) (tallies []wire.CoflowTally, more bool) {
	if full {
		for _, c := range h.coflows {
			for _, tally := range c.tallies.all {
				h.queueTally(tally)
			}
		}
	}
	h.queuedTallies = slices.DeleteFunc(h.queuedTallies, func(tally *keptTally) bool {
		c := tally.coflow
		routine := !full && tally.Incarnation == h.config.Incarnation && tally.Witness == 0 && tally.Loss == ""
		switch {
		case c.state.Ended():
		case routine && c.told.waits: // The leader judges no tally of a living agent, and the row says Held meanwhile.
			return false
		case len(tallies) == talliesPerReport:
			more = true
			return false
		default:
			tallies = append(tallies, tally.CoflowTally)
			h.markChanged(c)
			if routine {
				h.ackPace.spendRows(c.ticket.Tenant, 1)
			}
		}
		tally.queued = false
		c.tallies.queued--
		return true
	})
	return tallies, more
}

// dropTallies forgets the tallies of a coflow that has ended.
func (c *hostCoflow) dropTallies() {
	c.tallies.byOwner = nil
	c.tallies.all = nil
}

// Telling the next agent.

// A SavedTally is a tally in a form that can outlive the agent.
type SavedTally struct {
	Life coflow.Life
	wire.CoflowTally
}

// HasUnsavedTallies reports whether any tally has changed since the last SaveTallies.
func (h *Host) HasUnsavedTallies() bool { return len(h.unsavedTallies) > 0 }

// SaveTallies returns the tallies that have changed since its last call.
func (h *Host) SaveTallies() (tallies []SavedTally) {
	for _, tally := range h.unsavedTallies {
		tally.unsaved = false
		if !tally.coflow.state.Ended() {
			tallies = append(tallies, SavedTally{h.life, tally.CoflowTally})
		}
	}
	clear(h.unsavedTallies)
	h.unsavedTallies = h.unsavedTallies[:0]
	return tallies
}

// AllTallies returns the tallies of the coflows that have not ended.
func (h *Host) AllTallies() (tallies []SavedTally) {
	for _, c := range h.coflows {
		for _, tally := range c.tallies.all {
			tallies = append(tallies, SavedTally{h.life, tally.CoflowTally})
		}
	}
	return tallies
}

// RecordsBegin returns the time since which the host has forgotten no tally.
func (h *Host) RecordsBegin() coflow.Time { return h.recordsBegin }

// RecordsFrom returns the lowest ID of which a leader has said that it was given out after RecordsBegin, or 0.
func (h *Host) RecordsFrom() coflow.ID { return h.recordsFrom }

// CoverFrom takes such an ID from a lease, or from the ledger after RestoreTallies.
func (h *Host) CoverFrom(id coflow.ID) {
	if id != 0 && (h.recordsFrom == 0 || id < h.recordsFrom) {
		h.recordsFrom = id
	}
}

// NameLedger gives the records a name, by which leaders remember how far back they go. It precedes the first report.
// Two agents may use one name only if the later has inherited all the records of the earlier.
func (h *Host) NameLedger(name uint64) { h.ledger = name }

// StartBlank says that the agent has found no trace of an earlier one. It must then take no connection while IsBlank, so
// that the first leader to hear of the host knows that it has had none.
func (h *Host) StartBlank() { h.blank = true }

// IsBlank reports whether the host has started blank, and no leader has answered it yet.
func (h *Host) IsBlank() bool { return h.blank }

// RestoreTallies takes over what earlier agents have saved, and reports it to the leader. They have saved every tally
// since a time, which may be before this clock's zero. Stale tallies are still true.
func (h *Host) RestoreTallies(now coflow.Time, saved []SavedTally, since coflow.Time) {
	if since > h.recordsBegin {
		h.recordsFrom = 0
	}
	h.recordsBegin = min(since, now-1)
	for _, news := range saved {
		if news.Life.Differs(h.life) {
			continue
		}
		h.life = cmp.Or(h.life, news.Life)
		if tally := h.keepTally(h.coflowOf(now, news.Coflow), news.CoflowTally); tally != nil {
			h.relayTally(now, tally)
		}
	}
}
