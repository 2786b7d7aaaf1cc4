package registry

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
)

// A durable registry takes every command through the log's encoding, and then goes through a snapshot itself.
type durable struct {
	*Registry
	t *testing.T
}

func newDurable(t *testing.T, limits Limits) *durable {
	r := newCluster(t, limits, 4, 1)
	apply(t, r, 0, Configure{Revision: r.Setup().Revision, Protocol: compat.Newest})
	return &durable{r, t}
}

func (d *durable) try(c Command) (Coflow, error) {
	d.t.Helper()
	_, decoded, err := Decode(Encode(d.Setup().Protocol(), 0, c))
	if err != nil {
		d.t.Fatal(err)
	}
	found, refusal := d.Apply(0, decoded)
	d.Registry, err = Restore(d.Snapshot().Encode())
	if err != nil {
		d.t.Fatal(err)
	}
	return found, refusal
}

// expect applies a command that must succeed, and leave its coflow in some state.
func (d *durable) expect(c Command, want coflow.State) Coflow {
	d.t.Helper()
	found, err := d.try(c)
	if err != nil || found.State != want {
		d.t.Fatalf("%+v gave %v and %v, want %v", c, found.State, err, want)
	}
	return found
}

func (d *durable) expectConflict(c Command) {
	d.t.Helper()
	if _, err := d.try(c); !errors.Is(err, ErrConflict) {
		d.t.Fatalf("%+v gave %v, want a conflict", c, err)
	}
}

// told is the seal that a new leader's planner would get.
func (d *durable) told(id coflow.ID) coflow.Seal {
	defer d.Replay(nil)
	return observe(d.Registry).sealed[id]
}

func sharing(caller uint64, at ...coflow.Host) Register {
	return Register{Name: "shared", Entrances: at, Caller: caller}
}

// vouching is a seal of coflow 1 with both words.
func vouching(caller uint64) Seal {
	return Seal{Coflow: 1, Caller: caller, Seal: coflow.Seal{Tunnels: true, Received: true, AcceptBroken: true}}
}

func TestWhichSealsEndTheirCoflows(t *testing.T) {
	const waits, ends = coflow.Active, coflow.Complete
	flow := coflow.FirstFlows(1)
	for name, c := range map[string]struct {
		seal                 coflow.Seal
		settled              bool
		connections, streams coflow.State
	}{
		"no word":                   {coflow.Seal{Tunnels: true}, true, waits, waits},
		"it accepts breaks":         {coflow.Seal{Tunnels: true, AcceptBroken: true}, true, waits, waits},
		"both words":                {coflow.Seal{Tunnels: true, AcceptBroken: true, Received: true}, false, ends, ends},
		"the word, and all is well": {coflow.Seal{Tunnels: true, Received: true}, true, ends, ends},
		"the word, and it is not":   {coflow.Seal{Tunnels: true, Received: true}, false, waits, ends},
		"tunnels and a flow":        {coflow.Seal{Flows: flow, Tunnels: true, AcceptBroken: true, Received: true}, true, waits, waits},
		"the word for a flow":       {coflow.Seal{Flows: flow, Received: true}, true, waits, waits},
		"a flow":                    {coflow.Seal{Flows: flow}, true, waits, waits},
	} {
		t.Run(name, func(t *testing.T) {
			for _, entrances := range [][]coflow.Host{nil, {1}} {
				d, want := newDurable(t, Limits{}), c.connections
				if entrances == nil {
					want = c.streams
				}
				if found := d.expect(sharing(0, entrances...), coflow.Active); d.Setup().Ticket(found).OpensConnections() != (entrances != nil) {
					t.Errorf("with the entrances %v, the ticket is %+v", entrances, d.Setup().Ticket(found))
				}
				seal := Seal{Coflow: 1, Seal: c.seal, Settled: c.settled}
				d.expect(seal, want)
				d.expect(seal, want)
				if want == waits {
					if got := d.told(1); got.Tunnels != (entrances != nil) || !slices.Equal(got.Flows, c.seal.Flows) || got.HasWord() != c.seal.Received {
						t.Errorf("with the entrances %v, the planner is told %+v", entrances, got)
					}
					d.expect(End{{Coflow: 1, State: coflow.Failed}}, coflow.Unknown)
					d.expect(seal, coflow.Failed)
				}
				seal.Seal.Flows = coflow.FirstFlows(2)
				d.expectConflict(seal)
			}
		})
	}
}

func TestEachCallerMustGiveTheWord(t *testing.T) {
	d := newDurable(t, Limits{})
	for _, reg := range []Register{sharing(7, 0), sharing(7, 0), sharing(8, 0), sharing(0, 1), sharing(0, 2), sharing(9)} {
		d.expect(reg, coflow.Active)
	}
	silent := vouching(8)
	silent.Seal.Received = false
	for _, seal := range []Seal{vouching(7), vouching(7), vouching(0), vouching(5), silent, vouching(9)} {
		d.expect(seal, coflow.Active)
		if got := d.told(1); got.HasWord() || got.Partial != (seal.Caller != 9) {
			t.Errorf("after the seal of caller %d the planner is told %+v", seal.Caller, got)
		}
	}
	d.expect(vouching(8), coflow.Complete)
	d.expect(silent, coflow.Complete)
}

func TestASealWithNoCallerSpeaksForTheOnlyOne(t *testing.T) {
	for want, callers := range map[coflow.State][]uint64{coflow.Complete: {7}, coflow.Active: {7, 8}} {
		d := newDurable(t, Limits{})
		for _, caller := range callers {
			d.expect(sharing(caller, 0), coflow.Active)
		}
		d.expect(sharing(0), coflow.Active) // That only looks it up.
		d.expect(vouching(0), want)
	}
}

func TestAStrangersWordSpeaksForNoCaller(t *testing.T) {
	for _, caller := range []uint64{0, 7} {
		d := newDurable(t, Limits{})
		d.expect(sharing(caller, 0), coflow.Active)
		d.expect(vouching(8), coflow.Active)
		d.expect(vouching(caller), coflow.Complete)
	}
}

func TestABreakIsAcceptedOnlyIfEveryCallerAccepts(t *testing.T) {
	strict := vouching(8)
	strict.Seal.AcceptBroken = false
	for _, seals := range [][]Seal{{vouching(7), strict}, {strict, vouching(7)}} {
		d := newDurable(t, Limits{})
		d.expect(sharing(7, 0), coflow.Active)
		d.expect(sharing(8, 1), coflow.Active)
		for _, seal := range seals {
			d.expect(seal, coflow.Active)
		}
		if got := d.told(1); got.AcceptBroken || !got.HasWord() {
			t.Errorf("the planner is told %+v", got)
		}
		d.expect(End{{Coflow: 1, State: coflow.Complete}}, coflow.Unknown)
		for _, seal := range seals {
			d.expect(seal, coflow.Complete)
		}
	}
}

func TestNoCoflowEndsUnverifiedAfterItsWord(t *testing.T) {
	d := newDurable(t, Limits{})
	d.expect(sharing(0, 0), coflow.Active)
	seal := Seal{Coflow: 1, Seal: coflow.Seal{Tunnels: true}}
	d.expect(seal, coflow.Active)
	seal.Seal.Received = true
	d.expect(seal, coflow.Active)
	d.expect(End{{Coflow: 1, State: coflow.Unverified, Reason: "no word"}}, coflow.Unknown) // The planner had seen only the first seal.
	if got := d.expect(seal, coflow.Complete); got.Reason != "" {
		t.Errorf("its reason is %q", got.Reason)
	}
}

func TestNoNewCallerFollowsTheSeal(t *testing.T) {
	d := newDurable(t, Limits{})
	d.expect(sharing(7, 0), coflow.Active)
	d.expect(sharing(0, 1), coflow.Active)
	d.expect(vouching(7), coflow.Active)
	for _, reg := range []Register{sharing(8, 0), sharing(8), sharing(0, 2), sharing(7, 2)} {
		d.expectConflict(reg)
	}
	for _, reg := range []Register{sharing(7, 0), sharing(0, 1), sharing(0)} {
		d.expect(reg, coflow.Active)
		if d.AddsCaller(reg) {
			t.Errorf("%+v needs a commit", reg)
		}
	}
	d.expect(vouching(0), coflow.Complete)
	d.expect(sharing(8, 0), coflow.Complete)
}

func TestACoflowOfStreamsStaysOne(t *testing.T) {
	d := newDurable(t, Limits{})
	d.expect(sharing(0), coflow.Active)
	d.expectConflict(sharing(7, 0))
}

func TestTheWordEndsAQueuedCoflow(t *testing.T) {
	d := newDurable(t, Limits{TenantActive: 1})
	d.expect(sharing(0, 0), coflow.Active)
	second := d.expect(Register{Name: "second", Entrances: []coflow.Host{0}}, coflow.Queued)
	third := d.expect(Register{Name: "third"}, coflow.Queued)
	seal := vouching(0)
	seal.Coflow = second.ID
	d.expect(seal, coflow.Complete)
	d.expect(vouching(0), coflow.Complete)
	if got := d.StateOf(third.ID); got != coflow.Active {
		t.Errorf("the next in the queue is %v", got)
	}
}

// The lost history may have had another caller.
func TestOnlyTheWholeJobsWordCoversARestore(t *testing.T) {
	d := newDurable(t, Limits{})
	d.expect(sharing(7, 0), coflow.Active)
	d.expect(Configure{Revision: d.Setup().Revision, Era: 1}, coflow.Unknown)
	d.expect(vouching(7), coflow.Active)
	if got := d.told(1); got.Received || got.Partial {
		t.Errorf("the planner is told %+v", got)
	}
	d.expect(vouching(0), coflow.Complete)
}

func TestAnAdoptedTicketHasOneCaller(t *testing.T) {
	const id = coflow.QuotaIDs + coflow.FirstEntranceID
	adopt, redeem := Redeem{ID: id}, Redeem{ID: id, Name: "block", Caller: 7, Entrances: []coflow.Host{1}}
	unlisted := Redeem{ID: id, Name: "block", Caller: 7}
	word, silent := vouching(7), vouching(7)
	word.Coflow, silent.Coflow, silent.Seal.Received = id, id, false
	for i, commands := range [][]Command{{adopt}, {redeem}, {unlisted}, {adopt, redeem}, {adopt, silent, redeem}, {adopt, redeem, silent}} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			r := newDurable(t, Limits{}).Registry
			r.quotas = []Quota{{First: coflow.QuotaIDs, Home: 1}}
			for _, command := range commands {
				if c := apply(t, r, 0, command); c.State != coflow.Active || !r.Setup().Ticket(c).OpensConnections() {
					t.Fatalf("%+v gave %+v", command, c)
				}
			}
			if c := apply(t, r, 0, word); c.State != coflow.Complete {
				t.Errorf("the word leaves it %v", c.State)
			}
			apply(t, r, 0, redeem)
			apply(t, r, 0, word)
		})
	}
}

func TestAnUnacceptedEndingIsNoSuccess(t *testing.T) {
	for _, unaccepted := range []bool{false, true} {
		r := newCluster(t, Limits{}, 4, 1)
		c := apply(t, r, 0, Register{Name: "shared", Entrances: []coflow.Host{0, 1}})
		seal := Seal{Coflow: c.ID, Seal: coflow.Seal{Tunnels: true, AcceptBroken: true}}
		apply(t, r, 0, seal)
		apply(t, r, 0, End{{Coflow: c.ID, State: coflow.Unverified, Unaccepted: unaccepted}})
		if got := apply(t, r, 0, seal); got.AcceptBroken == unaccepted {
			t.Errorf("unaccepted is %v, and clients are told %+v", unaccepted, got)
		}
	}
}

// VB6.
func TestNoLaterAgentAnswersForACoflowThatWasQueuedAtTheBackup(t *testing.T) {
	r := newCluster(t, Limits{TenantActive: 1}, 4, 1)
	apply(t, r, 0, Starts{{Host: 0, Incarnation: 1}})
	ahead, queued := apply(t, r, 0, Register{Name: "ahead"}), apply(t, r, 0, Register{Name: "queued"})
	apply(t, r, 0, Configure{Revision: r.Setup().Revision, Protocol: compat.Committed})
	r.revive()
	apply(t, r, 0, Starts{{Host: 0, Incarnation: 2}})
	apply(t, r, 0, Cancel{Coflow: ahead.ID})
	if a := observe(r).active[queued.ID]; !a.Revived || a.Turnover >= r.starts[0].Number {
		t.Errorf("it is admitted as %+v", a)
	}
}

// VC6. Agents that start after the backup may have missed a ticket of the lost history.
func TestARevivedQueuedCoflowIsAsOldAsItsBackup(t *testing.T) {
	for _, protocol := range []compat.Protocol{0, compat.Committed} {
		r := newCluster(t, Limits{TenantActive: 1}, 2, 1)
		apply(t, r, 0, Starts{{Host: 0, Incarnation: 1}, {Host: 1, Incarnation: 1}})
		first, queued := apply(t, r, 0, Register{Name: "first"}), apply(t, r, 0, Register{Name: "queued"})
		for era := range uint64(2) {
			apply(t, r, 0, Configure{Revision: r.Setup().Revision, Era: 1 + era, Protocol: protocol})
			apply(t, r, 0, Starts{{Host: 1, Incarnation: 2 + era}})
		}
		apply(t, r, 0, Cancel{Coflow: first.ID})
		if got := r.live[queued.ID]; got.State != coflow.Active || got.Turnover != 2 {
			t.Errorf("the coflow is %v, and dates from start %d", got.State, got.Turnover)
		}
	}
}

func TestALateWordCompletesNothingThatASilentHostMayDispute(t *testing.T) {
	d := newDurable(t, Limits{})
	d.expect(sharing(0, 0), coflow.Active)
	seal := Seal{Coflow: 1, Seal: coflow.Seal{Tunnels: true, Received: true}}
	d.expect(seal, coflow.Active)
	d.expect(End{{Coflow: 1, State: coflow.Unverified, Unheard: true, Wordless: true}}, coflow.Unknown)
	d.expect(seal, coflow.Active)
	d.expect(End{{Coflow: 1, State: coflow.Unverified, Unheard: true}}, coflow.Unknown)
	d.expect(seal, coflow.Unverified)
}
