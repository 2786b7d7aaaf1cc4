package registry

import (
	"errors"
	"slices"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

func TestASealTakesInTheHostsThatRegisteredItsName(t *testing.T) {
	r := newCluster(t, Limits{}, 4, 1)
	// Every command goes through the log's encoding, and then the registry through a snapshot.
	durably := func(c Command) (Coflow, error) {
		_, decoded, _ := Decode(Encode(compat.Newest, 0, c))
		found, refusal := r.Apply(0, decoded)
		restored, err := Restore(r.Snapshot().Encode())
		if err != nil {
			t.Fatal(err)
		}
		r = restored
		return found, refusal
	}
	expect := func(c Command, want error) {
		t.Helper()
		if _, err := durably(c); !errors.Is(err, want) {
			t.Errorf("%+v gave %v, want %v", c, err, want)
		}
	}
	from := func(host coflow.Host) Register { return Register{Name: "shared", Entrances: []coflow.Host{host}} }
	shared, _ := durably(from(2))
	sealAt := func(host coflow.Host) Seal {
		return Seal{Coflow: shared.ID, Seal: coflow.Seal{Tunnels: true, Hosts: []coflow.Host{host}}}
	}
	expect(from(0), nil)
	expect(sealAt(2), nil)
	if got := observe(r).sealed[shared.ID].Hosts; !slices.Equal(got, []coflow.Host{0, 2}) {
		t.Errorf("the planner waits for hosts %v", got)
	}
	expect(from(0), nil)
	expect(from(1), ErrConflict)
	expect(End{{Coflow: shared.ID, State: coflow.Complete}}, nil)
	expect(sealAt(0), nil)
	expect(sealAt(3), ErrConflict)
}

func TestASealOfFlowsTakesInTheRegisteredEntrances(t *testing.T) {
	r := newCluster(t, Limits{}, 4, 1)
	for name, entrances := range map[string][]coflow.Host{"streams": nil, "mixed": {1, 3}} {
		c := apply(t, r, 0, Register{Name: name, Entrances: entrances})
		seal := Seal{Coflow: c.ID, Seal: coflow.Seal{Flows: coflow.FirstFlows(2)}}
		apply(t, r, 0, seal)
		if got := observe(r).sealed[c.ID]; got.Tunnels != (entrances != nil) || !slices.Equal(got.Hosts, entrances) || got.Flows.Len() != 2 || got.AcceptBroken {
			t.Errorf("%s: the planner is told %+v", name, got)
		}
		apply(t, r, 0, seal)
		apply(t, r, 0, End{{Coflow: c.ID, State: coflow.Complete}})
		apply(t, r, 0, seal)
	}
}

func TestACallerVouchesOnlyForTheEntrancesThatItHasToItself(t *testing.T) {
	r := newCluster(t, Limits{}, 4, 1)
	register := func(caller uint64, at ...coflow.Host) Command {
		return Register{Name: "shared", Entrances: at, Caller: caller}
	}
	seal := func(caller uint64, received bool) Command {
		return Seal{Coflow: 1, Caller: caller, Seal: coflow.Seal{Tunnels: true, Hosts: []coflow.Host{0}, Received: received}}
	}
	for i, step := range []struct {
		command Command
		vouched []coflow.Host
		byJob   bool
	}{
		{command: register(7, 0, 1)},
		{command: register(7, 0, 1)},
		{command: register(8, 1, 2)},
		{command: register(0, 3)},
		{command: register(8, 3)},
		{command: seal(8, false)},
		{seal(7, true), []coflow.Host{0}, false},
		{seal(9, true), []coflow.Host{0}, false},
		{seal(8, true), []coflow.Host{0, 2}, false},
		{register(9, 0), []coflow.Host{2}, false},
		{seal(7, true), []coflow.Host{2}, false},
		{seal(0, true), []coflow.Host{2}, true},
	} {
		apply(t, r, 0, step.command)
		restored, err := Restore(r.Snapshot().Encode())
		if err != nil {
			t.Fatal(err)
		}
		if got := observe(restored).sealed[1]; !slices.Equal(got.Vouched, step.vouched) || got.Received != step.byJob {
			t.Errorf("after step %d the planner is told %+v", i, got)
		}
		restored.Replay(nil)
		r = restored
	}
}

func TestNoCallerVouchesForTheTicketOfARegistrationWithoutEntrances(t *testing.T) {
	plain := Register{Name: "shared"}
	block := Register{Name: "shared", Entrances: []coflow.Host{0}, Caller: 7}
	other := Register{Name: "shared", Entrances: []coflow.Host{1}}
	seal := Seal{Coflow: 1, Caller: 7, Seal: coflow.Seal{Tunnels: true, Hosts: []coflow.Host{0}, Received: true}}
	for name, commands := range map[string][]Command{
		"first":          {plain, block, seal},
		"between others": {other, plain, block, seal},
		"last":           {block, plain, block, seal},
		"after the seal": {block, seal, plain},
	} {
		r := newCluster(t, Limits{}, 4, 1)
		for _, command := range commands {
			apply(t, r, 0, command)
			restored, err := Restore(r.Snapshot().Encode())
			if err != nil {
				t.Fatal(err)
			}
			r = restored
		}
		if r.AddsEntrance(plain) || r.AddsEntrance(block) {
			t.Errorf("%s: a repeated registration needs a commit", name)
		}
		if got := observe(r).sealed[1]; !got.Tunnels || len(got.Vouched) > 0 {
			t.Errorf("%s: the planner is told %+v", name, got)
		}
	}
}

func TestAnUnacceptedEndingIsNoSuccess(t *testing.T) {
	for _, unaccepted := range []bool{false, true} {
		r := newCluster(t, Limits{}, 4, 1)
		c := apply(t, r, 0, Register{Name: "shared", Entrances: []coflow.Host{0, 1}})
		seal := Seal{Coflow: c.ID, Seal: coflow.Seal{Tunnels: true, Hosts: []coflow.Host{0}, AcceptBroken: true}}
		apply(t, r, 0, seal)
		apply(t, r, 0, End{{Coflow: c.ID, State: coflow.Unverified, Unaccepted: unaccepted}})
		if got := apply(t, r, 0, seal); got.AcceptBroken == unaccepted {
			t.Errorf("unaccepted is %v, and clients are told %+v", unaccepted, got)
		}
	}
}

// A member that replays the entry must come to the state that another has in its snapshot.
func TestASealOfFlowsReplaysAsItsReleaseAppliedIt(t *testing.T) {
	for protocol, tunnels := range map[compat.Protocol]bool{11: false, 12: true, compat.Newest: true} {
		r := newCluster(t, Limits{}, 4, 1)
		c := apply(t, r, 0, Register{Name: "job", Entrances: []coflow.Host{0}})
		seal := &storev1.SealCommand{Coflow: uint64(c.ID), Seal: new(storev1.Seal)}
		_, command, err := Decode(appendMessage(appendHeader(nil, protocol), &storev1.Command{Kind: &storev1.Command_Seal{Seal: seal}}))
		if err != nil {
			t.Fatal(err)
		}
		if got := apply(t, r, 0, command); !got.Sealed || got.Tunnels != tunnels {
			t.Errorf("a seal of protocol %d gives %+v", protocol, got)
		}
		apply(t, r, 0, Seal{Coflow: c.ID})
	}
}

// AB5.
func TestTheSealOfACoflowFromBeforeTheUpgradeAsksEveryHost(t *testing.T) {
	r := newCluster(t, Limits{}, 4, 1)
	old := apply(t, r, 0, Register{Name: "old", Entrances: []coflow.Host{0}})
	sealed := apply(t, r, 0, Register{Name: "sealed", Entrances: []coflow.Host{0}})
	apply(t, r, 0, Seal{Coflow: sealed.ID})
	plain := apply(t, r, 0, Register{Name: "plain"})
	apply(t, r, 0, Configure{Revision: r.Setup().Revision, Protocol: compat.Committed})
	young := apply(t, r, 0, Register{Name: "young", Entrances: []coflow.Host{0}})
	for id, want := range map[coflow.ID]bool{old.ID: true, sealed.ID: true, plain.ID: true, young.ID: false} {
		apply(t, r, 0, Seal{Coflow: id})
		if got := r.live[id].live.olderTickets; got != want {
			t.Errorf("the seal of coflow %d asks every host: %v", id, got)
		}
	}
}

// VB2.
func TestARedemptionTellsWhetherAnAdoptedTicketWorksOnAnyHost(t *testing.T) {
	for _, anywhere := range []bool{false, true} {
		r := newCluster(t, Limits{}, 4, 1)
		apply(t, r, 0, Configure{Revision: r.Setup().Revision, Protocol: compat.Committed})
		r.quotas = []Quota{{First: coflow.QuotaIDs, Home: 1}}
		const id = coflow.QuotaIDs + coflow.FirstEntranceID
		if adopted := apply(t, r, 0, Redeem{ID: id}); r.Setup().Ticket(adopted).HasEntrance(2) {
			t.Error("the leader's ticket works on any host")
		}
		apply(t, r, 0, Redeem{ID: id, Name: "block", Caller: 7, Entrances: r.Setup().WithAnyEntrance([]coflow.Host{1}, anywhere)})
		apply(t, r, 0, Seal{Coflow: id})
		if hosts := r.live[id].live.seal.Hosts; has(hosts, coflow.AnyHost) != anywhere || !has(hosts, 1) {
			t.Errorf("the seal asks %v", hosts)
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

func TestAcceptBrokenCoversAHostThatHasAddedItself(t *testing.T) {
	r := newCluster(t, Limits{}, 4, 1)
	apply(t, r, 0, Configure{Revision: r.Setup().Revision, Protocol: compat.Committed})
	acceptBrokenOnAnAddedHost(t, r)
}

func TestAcceptBrokenCoversAnAddedHostBeforeTheUpgrade(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "VB3", Symptom: "a caller who does not exist"}) {
		return
	}
	acceptBrokenOnAnAddedHost(t, newCluster(t, Limits{}, 4, 1))
}

func acceptBrokenOnAnAddedHost(t *testing.T, r *Registry) {
	c := apply(t, r, 0, Register{Name: "job", Entrances: []coflow.Host{0}})
	added, err := r.AddEntrance(Caller{}, c.ID, 2)
	if err != nil {
		t.Fatal(err)
	}
	apply(t, r, 0, added)
	apply(t, r, 0, Seal{Coflow: c.ID, Seal: coflow.Seal{Tunnels: true, Hosts: []coflow.Host{0}, AcceptBroken: true}})
	if !r.live[c.ID].live.seal.AcceptsLossOn(2) {
		t.Error("a loss on host 2 waits for a caller who does not exist")
	}
}

func TestAHostThatHasAddedItselfNeedsTheWordOfEveryCaller(t *testing.T) {
	r := newCluster(t, Limits{}, 4, 1)
	apply(t, r, 0, Configure{Revision: r.Setup().Revision, Protocol: compat.Committed})
	c := apply(t, r, 0, Register{Name: "job", Entrances: []coflow.Host{0}})
	apply(t, r, 0, Register{Name: "job", Entrances: []coflow.Host{1}})
	added, _ := r.AddEntrance(Caller{}, c.ID, 2)
	apply(t, r, 0, added)
	for caller := range coflow.Host(2) {
		apply(t, r, 0, Seal{Coflow: c.ID, Seal: coflow.Seal{Tunnels: true, Hosts: []coflow.Host{caller}, AcceptBroken: true}})
		if got := r.live[c.ID].live.seal.AcceptsLossOn(2); got != (caller == 1) {
			t.Errorf("after the seal from host %d, a loss on host 2 is accepted: %v", caller, got)
		}
	}
}

// RC4.
func TestARedemptionNarrowsASealThatCameFirst(t *testing.T) {
	for _, anywhere := range []bool{false, true} {
		r := newCluster(t, Limits{}, 4, 1)
		apply(t, r, 0, Configure{Revision: r.Setup().Revision, Protocol: compat.Committed})
		r.quotas = []Quota{{First: coflow.QuotaIDs, Home: 1}}
		const id = coflow.QuotaIDs + coflow.FirstEntranceID
		apply(t, r, 0, Redeem{ID: id})
		apply(t, r, 0, Seal{Coflow: id})
		c := apply(t, r, 0, Redeem{ID: id, Name: "job", Caller: 7, Entrances: r.Setup().WithAnyEntrance([]coflow.Host{1}, anywhere)})
		apply(t, r, 0, Seal{Coflow: id}) // A repeat is no conflict.
		if hosts := observe(r).sealed[id].Hosts; has(hosts, coflow.AnyHost) != anywhere || !has(hosts, 1) {
			t.Errorf("the seal asks %v", hosts)
		}
		if r.Setup().Ticket(c).HasEntrance(2) != anywhere {
			t.Errorf("the ticket works on any host: %v", !anywhere)
		}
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

func TestASealCanBeRepeatedAfterARedemptionAndAnotherCallersWord(t *testing.T) {
	r := newCluster(t, Limits{}, 4, 1)
	apply(t, r, 0, Configure{Revision: r.Setup().Revision, Protocol: compat.Committed})
	r.quotas = []Quota{{First: coflow.QuotaIDs, Home: 1}}
	const id = coflow.QuotaIDs + coflow.FirstEntranceID
	seal := Seal{Coflow: id, Seal: coflow.Seal{Tunnels: true, Hosts: []coflow.Host{1}}}
	apply(t, r, 0, Redeem{ID: id})
	apply(t, r, 0, seal)
	apply(t, r, 0, Redeem{ID: id, Name: "block", Entrances: []coflow.Host{1}})
	seal.Seal.Received = true
	for range 2 {
		if _, err := r.Apply(0, seal); err != nil {
			t.Error(err)
		}
	}
}
