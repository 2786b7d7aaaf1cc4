package host

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host/counts"
	"github.com/shufflefair/shufflefair/internal/sched/host/usage"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// A billing joins real hosts, planners and a registry, with a log that may stall and a network that may cut hosts off.
type billing struct {
	*testNet
	registry   *registry.Registry
	leader     *plan.Planner
	term       uint64
	proposed   []proposal
	stalled    bool
	losesBills bool                 // The leader will not live to save them.
	deaf       map[coflow.Host]bool // It gets no leases.
	muted      map[coflow.Host]bool // Its reports are lost.
	told       []registry.Statement
	tickets    []coflow.Ticket
	writers    []*writer
	logged     int // watermarks in all checkpoints
}

type proposal struct {
	command registry.Command
	at      coflow.Time
	after   plan.CheckpointNumber // the last checkpoint before it
}

type writer struct {
	out      *Outbound
	in       *Inbound
	from, to coflow.Host
	written  coflow.Bytes
	closed   bool
}

var admin = registry.Caller{Admin: true}

func newBilling(t *testing.T, hosts int, retainFor time.Duration) *billing {
	b := &billing{testNet: newTestNet(t, hosts), registry: registry.New(), deaf: map[coflow.Host]bool{}, muted: map[coflow.Host]bool{}}
	setup := registry.Configure{Protocol: compat.Newest, Limits: &registry.Limits{RetainFor: retainFor}, Admins: []registry.TokenHash{{1}}}
	setup.Tenants = []registry.Tenant{{Name: "t", Weight: 1, Tokens: []registry.TokenHash{{2}}}}
	for _, a := range b.hosts {
		setup.Hosts = append(setup.Hosts, registry.Host{ID: a.id, Name: fmt.Sprint("h", a.id), Address: "host:1"})
	}
	b.apply(setup)
	b.failOver()
	b.pass(time.Second)
	return b
}

func (b *billing) apply(c registry.Command) registry.Coflow {
	b.t.Helper()
	found, err := b.registry.Apply(b.now, c)
	if err != nil {
		b.t.Fatalf("%T: %v", c, err)
	}
	return found
}

func (b *billing) Configure(c plan.Cluster)         { b.leader.Configure(b.now, c) }
func (b *billing) Started(s plan.Start)             { b.leader.Started(s) }
func (b *billing) Seal(id coflow.ID, s coflow.Seal) { b.leader.Seal(b.now, id, s) }
func (b *billing) End(id coflow.ID, s coflow.State) { b.leader.End(id, s) }
func (b *billing) Admit(a plan.Admission) {
	b.leader.Admit(b.now, a)
	if !a.Inherited {
		b.tickets = append(b.tickets, a.Ticket)
	}
}

// failOver loses what the last leader has proposed.
func (b *billing) failOver() {
	r := b.registry
	b.term, b.proposed, b.stalled = b.term+1, nil, false
	b.leader = plan.New(b.now, plan.Config{
		Term: 2 + b.term, CutShortUpTo: r.CutShortUpTo(), StateOf: r.StateForHosts, SettledWithout: r.SettledWithout, IsSettled: r.IsSettled,
	})
	r.Replay(b)
	for _, a := range b.hosts {
		a.LeaderChanged(b.now)
	}
}

func (b *billing) cut(off bool, hosts ...coflow.Host) {
	for _, h := range hosts {
		b.deaf[h], b.muted[h] = off, off
	}
}

func (b *billing) pass(span time.Duration) {
	for end := b.now + span; b.now < end; b.now += 9 * ms {
		b.run(ms)
		for _, a := range b.hosts {
			for _, in := range a.finished {
				a.Receiver.Confirm(b.now, in)
			}
			if !b.muted[a.id] {
				b.hear(a.reports)
			}
			a.reports, a.finished = nil, nil
		}
		b.lead()
	}
}

func (b *billing) hear(reports []*wire.Report) {
	b.leader.Hear(b.now, reports...)
	for _, r := range reports {
		if !r.Statement.IsZero() && !b.losesBills {
			b.told = append(b.told, registry.Statement{Host: r.Host, Statement: r.Statement})
			b.apply(registry.Statements(b.told[len(b.told)-1:]))
		}
	}
}

func (b *billing) lead() {
	propose := func(c registry.Command, after plan.CheckpointNumber) {
		b.proposed = append(b.proposed, proposal{c, b.now, after})
	}
	last := b.leader.LastCheckpoint()
	if starts := b.leader.Starts(); len(starts) > 0 {
		propose(registry.Starts(starts), last)
	}
	b.leader.Plan(b.now, func(l *wire.Lease) {
		if !b.deaf[l.Host] {
			l.KeepMarks = slices.ContainsFunc(b.proposed, func(p proposal) bool { return b.now-p.at > plan.LateSave })
			l.Balance = b.registry.Balance(l.Host)
			b.hosts[l.Host].Lease(b.now, l)
		}
	})
	if parts := b.leader.Checkpoint(); len(parts) > 0 {
		for _, p := range parts {
			b.logged += len(p.Marks) + len(p.Folded) + len(p.Sinks)
		}
		propose(registry.Checkpoint(parts), last)
	}
	for !b.stalled && len(b.proposed) > 0 && b.now >= b.proposed[0].at+20*ms {
		b.apply(b.proposed[0].command)
		b.proposed = b.proposed[1:]
	}
	saved := b.leader.LastCheckpoint()
	for _, p := range b.proposed {
		saved = min(saved, p.after)
	}
	b.leader.Saved(b.now, saved)
	b.apply(registry.Expire{})
}

func (b *billing) register() coflow.Ticket {
	b.apply(registry.Register{Name: fmt.Sprint("app/", len(b.tickets)), Arrival: coflow.Arrival(0).Add(b.now)})
	return b.tickets[len(b.tickets)-1]
}

// complete ends a coflow as its job's word does, whatever the leader has heard.
func (b *billing) complete(id coflow.ID) {
	b.apply(registry.Seal{By: admin, Coflow: id, Seal: coflow.Seal{Flows: coflow.FirstFlows(1000)}})
	b.apply(registry.End{{Coflow: id, State: coflow.Complete}})
}

// open returns nil if a host turns the flow down.
func (b *billing) open(t coflow.Ticket, attempt uint32, from, to coflow.Host) *writer {
	key := coflow.FlowKey{Coflow: t.Coflow, Flow: coflow.FlowID(len(b.writers)), Attempt: attempt}
	out, err := b.hosts[from].Sender.Open(b.now, t, key, to, 0, "")
	if err != nil {
		return nil
	}
	w := &writer{out: out, from: from, to: to}
	b.writers = append(b.writers, w)
	w.in, err = b.hosts[to].Receiver.Attach(b.now, t, key, 0, coflow.GB)
	if err != nil {
		b.write(w, 0, true)
		return nil
	}
	return w
}

func (b *billing) write(w *writer, n coflow.Bytes, last bool) {
	if w != nil && !w.closed && !w.out.ended {
		w.written, w.closed = w.written+n, last
		b.hosts[w.from].Sender.Supply(b.now, w.out, w.written, last)
	}
}

// A disk has what an agent saves of its counts and bills.
type disk struct {
	marks []counts.Saved
	acks  []SavedAcks
	bills usage.Saved
}

func diskOf(a *testHost) disk {
	acks, _ := a.Acks.Save()
	return disk{a.Counts.All(), acks, a.Usage().Save()}
}

// restart kills an agent, and starts the next one with a disk.
func (b *billing) restart(a *testHost, d disk) {
	for _, peer := range b.hosts {
		b.breakLink(a.id, peer.id)
		b.breakLink(peer.id, a.id)
	}
	a.incarnation++
	a.reports, a.asked = nil, nil
	a.start()
	a.expireLease() // No leader has given that one.
	a.Counts.Restore(b.now, d.marks)
	a.RestoreAcks(b.now, d.acks)
	a.RestoreUsage(b.now, usage.Kept{Saved: d.bills})
}

func (b *billing) usage() (total coflow.Bytes) {
	rows, _ := b.registry.Usage(admin, 0, math.MaxUint32, math.MaxInt)
	for _, row := range rows {
		total += row.Bytes
	}
	return total
}

func (b *billing) wantCount(id coflow.ID, service, usage coflow.Bytes) {
	b.t.Helper()
	if c, err := b.registry.Get(admin, id); err != nil || c.Service != service || !c.LowerBound || b.usage() != usage {
		b.t.Errorf("the count is %d (lower bound: %v, %v), and the ledger has %d; want a lower bound of %d, and %d", c.Service, c.LowerBound, err, b.usage(), service, usage)
	}
}

// N113 and RY1. Hosts 0 and 1 are in contact, and 2 and 3 are cut off from before the registration.
func TestAnyLeaderAddsTheBytesOfHostsThatACountHasSettledWithout(t *testing.T) {
	for failovers := range 4 {
		t.Run(fmt.Sprintf("before the return: %v, after it: %v", failovers&1 != 0, failovers&2 != 0), func(t *testing.T) {
			b := newBilling(t, 4, time.Hour)
			b.cut(true, 2, 3)
			b.pass(5 * time.Second)
			ticket := b.register()
			b.write(b.open(ticket, 0, 0, 1), 1000, true)
			b.write(b.open(ticket, 0, 2, 1), 200, true)
			w := b.open(ticket, 0, 2, 3)
			b.write(w, 30, false)
			b.pass(time.Second)
			b.complete(ticket.Coflow)
			b.pass(2 * time.Second)
			b.wantCount(ticket.Coflow, 1200, 1200)
			if !b.registry.IsSettled(ticket.Coflow) {
				t.Fatal("the count waits for hosts that had left")
			}
			if failovers&1 != 0 {
				b.failOver()
			}
			b.cut(false, 2, 3)
			b.pass(2 * time.Second)
			b.wantCount(ticket.Coflow, 1230, 1230)
			if failovers&2 != 0 {
				b.failOver()
			}
			b.write(w, 4, true)
			b.pass(3 * time.Second)
			b.wantCount(ticket.Coflow, 1234, 1234)
			if !b.registry.IsSettled(ticket.Coflow) {
				t.Error("the count has not settled again")
			}
		})
	}
}

// retryWhileCutOff leaves a coflow with an exact count of 1000 bytes, and 200 more of which no leader has heard.
func (b *billing) retryWhileCutOff(away time.Duration) coflow.ID {
	ticket := b.register()
	b.write(b.open(ticket, 0, 0, 1), 1000, true)
	b.pass(time.Second)
	b.complete(ticket.Coflow)
	b.pass(3 * time.Second)
	b.cut(true, 0, 1)
	b.write(b.open(ticket, 1, 0, 1), 200, true)
	b.pass(away)
	return ticket.Coflow
}

func TestALateRetryIsBilledHoweverLongItsHostsHearNoLeader(t *testing.T) {
	for _, away := range []time.Duration{time.Second, 3 * linger} {
		b := newBilling(t, 2, time.Hour)
		id := b.retryWhileCutOff(away)
		b.failOver()
		b.cut(false, 0, 1)
		b.pass(4 * time.Second)
		b.wantCount(id, 1000, 1200)
	}
}

// lagging keeps the log's changes from the planner.
type lagging struct {
	*billing
	changes []func()
}

func (l *lagging) Admit(a plan.Admission) {
	l.changes = append(l.changes, func() { l.billing.Admit(a) })
}

func (l *lagging) Seal(id coflow.ID, s coflow.Seal) {
	l.changes = append(l.changes, func() { l.billing.Seal(id, s) })
}

func (l *lagging) End(id coflow.ID, s coflow.State) {
	l.changes = append(l.changes, func() { l.billing.End(id, s) })
}

// The log admits and ends a coflow while the planner is in a turn with its rows.
func TestACoflowThatEndsBeforeThePlannerHearsOfItIsCountedAndNotBilled(t *testing.T) {
	b := newBilling(t, 2, time.Hour)
	l := &lagging{billing: b}
	b.registry.Replay(l)
	ticket := ticket
	ticket.Coflow = b.apply(registry.Register{Name: "app/quick", Arrival: coflow.Arrival(0).Add(b.now)}).ID
	b.complete(ticket.Coflow)
	b.muted[0] = true
	b.write(b.open(ticket, 0, 0, 1), 1000, true)
	b.pass(300 * ms)
	for _, change := range l.changes {
		change()
	}
	b.muted[0] = false
	b.pass(4 * time.Second)
	if c, _ := b.registry.Get(admin, ticket.Coflow); c.Service != 1000 || b.usage() != 1000 {
		t.Errorf("of 1000 bytes the count has %d, and the ledger %d", c.Service, b.usage())
	}
}

// The count has the sender's word, and is settled for want of room before the receiver returns.
func TestAReceiverDoesNotBillWhatACountThatWasCutShortMayHave(t *testing.T) {
	b := newBilling(t, 2, time.Hour)
	ticket := b.register()
	b.cut(true, 1)
	b.write(b.open(ticket, 0, 0, 1), 1000, true)
	b.pass(time.Second)
	b.complete(ticket.Coflow)
	b.pass(5 * time.Second)
	b.apply(registry.Checkpoint{{Coflow: ticket.Coflow, WithSums: 1000, Settled: true, Outrun: true}})
	restored, err := registry.Restore(b.registry.Snapshot().Encode())
	if err != nil {
		t.Fatal(err)
	}
	b.registry = restored
	b.failOver()
	b.cut(false, 1)
	b.pass(4 * time.Second)
	b.wantCount(ticket.Coflow, 1000, 1000)
	if len(b.registry.Gaps(registry.Span{})) == 0 {
		t.Error("the receiver has given up bytes that the count may lack, and the day passes for exact")
	}
}

func TestADeadBystanderPutsNoSmallCoflowsWatermarksIntoTheLog(t *testing.T) {
	b := newBilling(t, 3, time.Hour)
	b.cut(true, 2)
	b.pass(5 * time.Second)
	ticket := b.register()
	b.write(b.open(ticket, 0, 0, 1), 1000, true)
	b.complete(ticket.Coflow)
	b.pass(3 * time.Second)
	b.wantCount(ticket.Coflow, 1000, 1000)
	if b.logged > 0 || !b.registry.IsSettled(ticket.Coflow) {
		t.Errorf("the log has taken %d watermarks, and settled is %v", b.logged, b.registry.IsSettled(ticket.Coflow))
	}
}

func TestALateRetryIsBilledAlthoughItsReceiverRestartsBeforeItHearsALeader(t *testing.T) {
	for _, away := range []time.Duration{20 * ms, time.Second, 3 * linger} {
		for restarts := 1; restarts <= 2; restarts++ {
			b := newBilling(t, 2, time.Hour)
			id := b.retryWhileCutOff(away)
			for range restarts {
				b.restart(b.hosts[1], diskOf(b.hosts[1]))
				b.pass(100 * ms)
			}
			b.cut(false, 0, 1)
			b.pass(4 * time.Second)
			b.wantCount(id, 1000, 1200)
		}
	}
}

func TestTheSenderFlagsACountThatLacksARetryWhoseReceiverHasLostItsDisk(t *testing.T) {
	b := newBilling(t, 2, time.Hour)
	id := b.retryWhileCutOff(time.Second)
	b.restart(b.hosts[1], disk{})
	b.cut(false, 0, 1)
	b.pass(4 * time.Second)
	b.wantCount(id, 1000, 1000)
}

// The host has no memory of the coflow, and its lease still runs.
func TestAnAgentThatStopsLeavesItsUnansweredBytesToTheNext(t *testing.T) {
	b := newBilling(t, 2, time.Hour)
	ticket := b.register()
	b.complete(ticket.Coflow)
	b.pass(3 * time.Second)
	b.cut(true, 0, 1)
	b.write(b.open(ticket, 0, 0, 1), 200, true)
	b.pass(300 * ms)
	b.hosts[1].Coflows.Stop()
	b.restart(b.hosts[1], diskOf(b.hosts[1]))
	b.cut(false, 0, 1)
	b.pass(4 * time.Second)
	b.wantCount(ticket.Coflow, 0, 200)
}

// The disk is from before the leader's answer. An agent with that disk, or with none, has acted on the answer for some time since.
func TestAnOldDiskBillsNothingTwice(t *testing.T) {
	for _, settled := range []bool{false, true} {
		for _, between := range []string{"none", "the same disk", "an empty disk"} {
			for lived := time.Duration(0); lived < 3*time.Second; lived += lived/2 + 30*ms {
				b := newBilling(t, 2, time.Hour)
				ticket := b.register()
				b.write(b.open(ticket, 0, 0, 0), 1000, true)
				b.pass(time.Second)
				b.complete(ticket.Coflow)
				if settled {
					b.pass(3 * time.Second)
				}
				b.cut(true, 1)
				b.write(b.open(ticket, 1, 0, 1), 200, true)
				b.pass(2 * time.Second)
				old, least := diskOf(b.hosts[1]), coflow.Bytes(1200)
				switch between {
				case "the same disk":
					b.restart(b.hosts[1], old)
				case "an empty disk":
					b.restart(b.hosts[1], disk{})
					least = 1000
				}
				b.cut(false, 1)
				b.pass(lived)
				b.restart(b.hosts[1], old)
				b.pass(4 * time.Second)
				if got := b.usage(); got < least || got > 1200 {
					t.Errorf("settled: %v, with %s for %v: the ledger has %d of 1200 bytes", settled, between, lived, got)
				}
			}
		}
	}
}

func TestACountThatTakesSavedBytesSettlesOnlyOnceTheLogShowsThatDiskToBeOld(t *testing.T) {
	b := newBilling(t, 2, time.Hour)
	ticket := b.register()
	b.cut(true, 1)
	b.write(b.open(ticket, 1, 0, 1), 200, true)
	b.complete(ticket.Coflow)
	b.pass(2 * time.Second)
	old := diskOf(b.hosts[1])
	b.losesBills = true
	b.cut(false, 1)
	b.pass(3 * time.Second)
	b.losesBills = false
	b.failOver()
	b.restart(b.hosts[1], old)
	b.pass(4 * time.Second)
	b.wantCount(ticket.Coflow, 200, 200)
	if !b.registry.IsSettled(ticket.Coflow) {
		t.Error("the count has not settled")
	}
}

// The agent in between knows nothing of the saved bytes, so the count takes them on the sender's word.
func TestALostDiskThatComesBackBillsNothingTwice(t *testing.T) {
	for _, lived := range []time.Duration{100 * ms, 3 * time.Second, 15 * time.Second} {
		b := newBilling(t, 2, time.Hour)
		ticket := b.register()
		b.cut(true, 1)
		b.write(b.open(ticket, 1, 0, 1), 200, true)
		b.complete(ticket.Coflow)
		b.pass(2 * time.Second)
		lost := diskOf(b.hosts[1])
		b.losesBills = true
		b.restart(b.hosts[1], disk{})
		b.cut(false, 1)
		b.pass(lived)
		b.losesBills = false
		b.failOver()
		b.restart(b.hosts[1], lost)
		b.pass(4 * time.Second)
		b.wantCount(ticket.Coflow, 200, 200)
		if !b.registry.IsSettled(ticket.Coflow) {
			t.Errorf("after %v: the count has not settled", lived)
		}
	}
}

func TestAnAgentsFirstBillHoldsUpNoLaterCoflowsCount(t *testing.T) {
	b := newBilling(t, 2, time.Hour)
	b.losesBills = true
	b.restart(b.hosts[1], disk{})
	b.pass(time.Second)
	ticket := b.register()
	b.write(b.open(ticket, 0, 0, 1), 1000, true)
	b.complete(ticket.Coflow)
	b.pass(3 * time.Second)
	if c, err := b.registry.Get(admin, ticket.Coflow); err != nil || c.Service != 1000 || c.LowerBound {
		t.Errorf("the count is %d of 1000 (lower bound: %v, %v)", c.Service, c.LowerBound, err)
	}
}

func TestInheritedBytesAreBilledHoweverLongTheNextAgentHearsNoLeader(t *testing.T) {
	b := newBilling(t, 2, time.Hour)
	id := b.retryWhileCutOff(time.Second)
	b.restart(b.hosts[1], diskOf(b.hosts[1]))
	b.pass(time.Minute)
	b.cut(false, 0, 1)
	b.pass(4 * time.Second)
	b.wantCount(id, 1000, 1200)
}

// stir takes one random step.
func (b *billing) stir(dice *rand.Rand, restarts bool) {
	host := func() coflow.Host { return coflow.Host(dice.IntN(len(b.hosts))) }
	size := func() coflow.Bytes { return coflow.Bytes(1 + dice.IntN(3000)) }
	ticket := b.tickets[max(len(b.tickets)-1-dice.IntN(3), 0)]
	state := b.registry.StateOf(ticket.Coflow)
	switch roll := dice.IntN(100); {
	case roll < 10:
		b.register()
	case roll < 35 && state == coflow.Active:
		b.write(b.open(ticket, 0, host(), host()), size(), dice.IntN(3) > 0)
	case roll < 25:
		b.write(b.open(ticket, 1, host(), host()), size(), dice.IntN(3) > 0)
	case roll < 45:
		for _, w := range b.writers {
			b.write(w, size(), dice.IntN(2) == 0)
		}
	case roll < 60 && state == coflow.Active:
		b.complete(ticket.Coflow)
	case roll < 63 && state == coflow.Active:
		b.apply(registry.Cancel{By: admin, Coflow: ticket.Coflow})
	case roll < 63:
	case roll < 71:
		b.cut(true, host(), host())
	case roll < 73:
		b.muted[host()] = true
	case roll < 75:
		b.deaf[host()] = true
	case roll < 83:
		b.cut(false, host(), host())
	case roll < 87:
		b.failOver()
	case roll < 91:
		b.stalled = !b.stalled
	case roll < 94 && len(b.proposed) > 0: // A proposal is lost, and is made again.
		b.proposed = append(b.proposed[1:], b.proposed[0])
	case roll >= 97 && restarts:
		a := b.hosts[host()]
		if slices.ContainsFunc(a.Coflows.all, func(c *hostCoflow) bool { return c.open() > 0 }) {
			break
		}
		b.restart(a, diskOf(a))
	}
}

func TestTheLedgerHasEachDeliveredByteOnceWhateverFails(t *testing.T) {
	seeds := uint64(200)
	if testing.Short() {
		seeds = 24
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			dice := rand.New(rand.NewPCG(seed, 0))
			b := newBilling(t, 4, []time.Duration{time.Hour, time.Hour, 8 * time.Second}[seed%3])
			b.register()
			var delivered, sent coflow.Bytes
			for range 60 {
				b.stir(dice, seed%2 == 0)
				b.pass([]time.Duration{10 * ms, 10 * ms, 50 * ms, 300 * ms, time.Second, 4 * time.Second}[dice.IntN(6)])
			}
			b.cut(false, 0, 1, 2, 3)
			b.stalled = false
			for _, w := range b.writers {
				b.write(w, 0, true)
			}
			b.pass(8 * time.Second)
			dice.Shuffle(len(b.told), func(i, j int) { b.told[i], b.told[j] = b.told[j], b.told[i] })
			b.apply(registry.Statements(b.told)) // Each comes once more, late.
			for _, w := range b.writers {
				sent += w.out.offset
				if w.in != nil {
					delivered += w.in.offset
				}
			}
			if got := b.usage(); got < delivered || got > sent {
				t.Errorf("the ledger has %d bytes; %d were sent and %d delivered", got, sent, delivered)
			}
		})
	}
}
