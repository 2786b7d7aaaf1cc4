package plan

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

var ofHost0 = coflow.Seal{Tunnels: true, Hosts: []coflow.Host{0}}

func tallied(t coflow.Tally) wire.Report {
	return wire.Report{Tallies: []wire.CoflowTally{{Coflow: 1, Tally: t}}}
}

// restart gives a host a new agent, whose first report is r. It has a new ledger, unless r names one.
func (l *term) restart(h coflow.Host, r wire.Report) {
	l.ledgers[h] = cmp.Or(r.Ledger, l.ledgers[h]+1)
	l.incarnations[h]++
	l.seq[h] = 0
	l.leases[h] = wire.Lease{}
	l.report(h, r)
}

// failOver returns the next leader's term, in which no host has reported.
func (l *term) failOver() *term {
	l.pass(shards * CheckpointPeriod)
	next := newTerm(l.t, l.saved)
	next.incarnations, next.ledgers = l.incarnations, l.ledgers
	datings := map[coflow.Host]Dating{}
	if !l.logStalls {
		l.saveDatings()
	}
	for _, d := range l.datings {
		datings[d.Host] = d
	}
	next.configureHosts(0, Cluster{}) // The hosts come anew, with what the log has of them.
	next.configureHosts(0, Cluster{Hosts: map[coflow.Host]coflow.Rate{0: wholePort, 1: wholePort, 2: wholePort}, Datings: datings})
	next.activeCoflow(1).inherited = true
	next.activeCoflow(1).dated = false
	next.activeCoflow(1).inOrder = false
	return next
}

// join makes a host one that has just been added, for the leader and for its log.
func (l *term) join(h coflow.Host) {
	l.hosts[h].unheard = true
	l.datings = append(l.datings, Dating{Host: h, Unheard: true})
}

func TestALossFailsACoflowAtItsSealUnlessThatAcceptsIt(t *testing.T) {
	for want, accept := range map[coflow.State]bool{coflow.Failed: false, coflow.Complete: true} {
		l := newTerm(t, Progress{})
		l.report(0, tallied(coflow.Tally{Opened: 1, Begun: 1, Over: 1, Loss: "a reset"}))
		l.beat(2*time.Second, 0, 1, 2)
		l.want(coflow.Active, "")
		l = l.failOver() // No agent repeats it.
		l.Seal(l.now, 1, coflow.Seal{Tunnels: true, AcceptBroken: accept})
		l.beat(time.Second, 0, 1, 2)
		l.want(want, map[bool]string{false: "a reset"}[accept])
	}
}

func TestAnAgentThatDiesWithAConnectionOpen(t *testing.T) {
	open := coflow.Tally{Opened: 3, Begun: 3, Over: 1, Unused: 1}
	finished := func(exit, n uint64) wire.Report {
		return wire.Report{Tallies: []wire.CoflowTally{{Coflow: 1, Tally: open, Witness: exit, Finished: n}}}
	}
	for name, c := range map[string]struct {
		exits  []wire.Report
		accept bool
		want   coflow.State
	}{
		"fails its coflow":                  {want: coflow.Failed},
		"unless the seal accepts that":      {accept: true, want: coflow.Complete},
		"or exits have finished them all":   {exits: []wire.Report{finished(1, 1), finished(2, 1)}, want: coflow.Complete},
		"and an exit's word counts once":    {exits: []wire.Report{finished(1, 1), finished(1, 1)}, want: coflow.Failed},
		"or its disk shows that they ended": {exits: []wire.Report{tallied(coflow.Tally{Opened: 3, Begun: 3, Over: 3})}, want: coflow.Complete},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTerm(t, Progress{})
			l.report(0, tallied(open))
			l = l.failOver()
			l.restart(0, wire.Report{})
			l.Seal(l.now, 1, coflow.Seal{Tunnels: true, Hosts: []coflow.Host{0}, AcceptBroken: c.accept})
			l.beat(time.Second, 0, 1, 2)
			for _, r := range c.exits {
				l.report(1, r)
			}
			l.beat(ackGracePeriod+time.Second, 0, 1, 2)
			l.want(c.want, "")
		})
	}
}

func TestTwoAccountsOfABindingMustAgree(t *testing.T) {
	type account struct {
		end    wire.Ends
		digest uint64
	}
	for name, c := range map[string]struct {
		given []account
		want  coflow.State
	}{
		"both bindings":        {[]account{{wire.Entrance, 1}, {wire.Exit, 1}, {wire.Exit, 3}, {wire.Entrance, 3}}, coflow.Complete},
		"one of them, twice":   {[]account{{wire.Entrance, 1}, {wire.Exit, 1}, {wire.Entrance, 1}, {wire.Exit, 1}}, coflow.Failed},
		"accounts that differ": {[]account{{wire.Entrance, 1}, {wire.Exit, 1}, {wire.Exit, 3}, {wire.Entrance, 5}}, coflow.Failed},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTerm(t, Progress{})
			open := coflow.Tally{Opened: 2, Begun: 2}
			l.report(0, tallied(open))
			l.restart(0, wire.Report{})
			l.Seal(l.now, 1, ofHost0)
			for _, a := range c.given {
				l.report(coflow.Host(a.end-1), wire.Report{Tallies: []wire.CoflowTally{{Coflow: 1, Tally: open, Witness: a.digest, Ends: a.end}}})
			}
			l.beat(ackGracePeriod+2*time.Second, 0, 1, 2)
			l.want(c.want, "")
		})
	}
}

// The operator removes host 2 because the seal waits for it. Only the next leader hears what the exit was shown.
func TestARemovalIsNoAnswerToASeal(t *testing.T) {
	without := Cluster{Settings: coflow.DefaultSettings(), Hosts: map[coflow.Host]coflow.Rate{0: wholePort, 1: wholePort}}
	l := newTerm(t, Progress{})
	l.Seal(l.now, 1, coflow.Seal{Tunnels: true})
	l.Configure(l.now, without)
	l.beat(2*housekeepingPeriod, 0)
	l = l.failOver()
	l.Configure(l.now, without)
	l.Seal(l.now, 1, coflow.Seal{Tunnels: true})
	l.report(1, wire.Report{Tallies: []wire.CoflowTally{{Coflow: 1, Tally: coflow.Tally{Host: 2, Opened: 1}, Witness: 1}}})
	l.beat(2*ackGracePeriod, 0, 1)
	l.want(coflow.Failed, "was removed from the cluster")
}

func TestAnAgentThatOnlyAnExitHasHeardOfIsNotTakenForDead(t *testing.T) {
	l := newTerm(t, Progress{})
	l.beat(2*ackGracePeriod, 0, 1, 2)
	successor := coflow.Tally{Incarnation: 1, Opened: 1, Begun: 1}
	l.report(1, wire.Report{Tallies: []wire.CoflowTally{{Coflow: 1, Tally: successor, Witness: 1}}})
	l.Seal(l.now, 1, coflow.Seal{Tunnels: true, Hosts: []coflow.Host{1}})
	l.beat(2*ackGracePeriod, 1, 2)
	l.want(coflow.Active, "")
}

func TestConnectionsInPlaceSurviveTheirAgentButNotTheirKernel(t *testing.T) {
	beat := func(l *term, kernel uint64) {
		for range 50 {
			l.report(0, wire.Report{Kernel: kernel})
			l.beat(100*time.Millisecond, 1, 2)
		}
	}
	for want, next := range map[coflow.State]uint64{coflow.Complete: 7, coflow.Failed: 8} {
		l := newTerm(t, Progress{})
		l.report(0, tallied(coflow.Tally{Kernel: 7, Opened: 1, Begun: 1}))
		l.restart(0, wire.Report{Kernel: next})
		beat(l, next)
		l = l.failOver()
		l.restart(0, wire.Report{Kernel: 9}) // By now the connection has ended or been lost.
		l.Seal(l.now, 1, ofHost0)
		beat(l, 9)
		l.want(want, "")
	}
}

const forgotten = "has lost its record of connections"

func TestRecordsThatAreLost(t *testing.T) {
	for name, c := range map[string]struct {
		known bool
		wiped []coflow.Host
		seal  coflow.Seal
		want  coflow.State
	}{
		"the entrance's":                       {false, []coflow.Host{0}, ofHost0, coflow.Failed},
		"the entrance's and another":           {false, []coflow.Host{0, 1}, ofHost0, coflow.Failed},
		"both, after a connection has ended":   {true, []coflow.Host{0, 1}, ofHost0, coflow.Failed},
		"only others":                          {false, []coflow.Host{1, 2}, ofHost0, coflow.Complete},
		"any, if the seal names none":          {true, []coflow.Host{2}, coflow.Seal{Tunnels: true}, coflow.Failed},
		"all, if the seal accepts broken ones": {true, []coflow.Host{0, 1, 2}, coflow.Seal{Tunnels: true, AcceptBroken: true}, coflow.Complete},
	} {
		for _, listening := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", leader listens=", listening), func(t *testing.T) {
				l := newTerm(t, Progress{})
				if c.known {
					l.report(0, tallied(coflow.Tally{Opened: 1, Begun: 1, Over: 1}))
				}
				l = l.failOver()
				if listening {
					l.beat(time.Second, 0, 1, 2)
				}
				for _, h := range c.wiped {
					l.restart(h, wire.Report{RecordsAge: time.Millisecond})
				}
				l.Seal(l.now, 1, c.seal)
				l.beatSince(l.now, time.Second, c.wiped...)
				l.want(c.want, map[coflow.State]string{coflow.Failed: forgotten}[c.want])
			})
		}
	}
}

// beatSince is a beat of all hosts, in which some say that their records began at a time.
func (l *term) beatSince(began coflow.Time, span time.Duration, forgetful ...coflow.Host) {
	for end := l.now + span; l.now < end; l.pass(50 * time.Millisecond) {
		for h := range coflow.Host(3) {
			var r wire.Report
			if slices.Contains(forgetful, h) {
				r.RecordsAge = max(l.now-began, 1)
			}
			l.report(h, r)
		}
	}
}

func TestARecordThatIsOlderThanTheCoflowFailsNothingAndWaitsForNoOtherHost(t *testing.T) {
	l := newTerm(t, Progress{}).failOver()
	l.restart(0, wire.Report{RecordsAge: time.Hour, RecordsFrom: 1})
	l.Seal(l.now, 1, ofHost0)
	l.beat(2*ackGracePeriod, 0)
	l.want(coflow.Complete, "")
}

func TestALostRecordCountsOnlyUntilItsHostHasAnsweredTheSeal(t *testing.T) {
	for want, lostFirst := range map[coflow.State]bool{coflow.Failed: true, coflow.Complete: false} {
		l := newTerm(t, Progress{})
		seal := coflow.Seal{Tunnels: true, Hosts: []coflow.Host{0, 1}}
		l.report(1, receiving(1, 1))
		l.Seal(l.now, 1, seal)
		var forgetful []coflow.Host
		if lostFirst {
			forgetful = append(forgetful, 0)
		}
		l.beatSince(l.now, 2*housekeepingPeriod, forgetful...)
		l = l.failOver() // The first leader's ending, if it found one, is lost.
		l.Seal(l.now, 1, seal)
		l.beatSince(l.now, 2*ackGracePeriod, 0)
		l.want(want, "")
	}
}

func TestARecordMustBeOlderThanACoflowsProvisionalTicket(t *testing.T) {
	l := newTerm(t, Progress{})
	l.End(1, coflow.Unknown)
	l.beatSince(-time.Second, time.Second, 0)
	l.Admit(l.now, Admission{Ticket: coflow.Ticket{Coflow: 1, Weight: 1}, Redeemed: true})
	l.Seal(l.now, 1, ofHost0)
	l.beatSince(-time.Second, time.Second, 0)
	l.want(coflow.Failed, forgotten)
}

// The host reboots while the registration commits. It is heard before or after the admission.
func TestARecordMustBeOlderThanATicketWhoseCommitWasSlow(t *testing.T) {
	for _, heardFirst := range []bool{false, true} {
		l := newTerm(t, Progress{})
		l.End(1, coflow.Unknown)
		l.highestID = 0
		l.pass(time.Second)
		rebooted := l.now
		if heardFirst {
			l.beatSince(rebooted, 100*time.Millisecond, 0)
		}
		l.Admit(l.now, Admission{Ticket: coflow.Ticket{Coflow: 1, Weight: 1}, Age: l.now - rebooted + time.Millisecond})
		l.beatSince(rebooted, time.Second, 0)
		if told := l.leases[0].RecordsFrom; told != 0 {
			t.Errorf("the agent is told that its records begin at coflow %d", told)
		}
		l.Admit(l.now, Admission{Ticket: coflow.Ticket{Coflow: 2, Weight: 1}})
		l.Seal(l.now, 1, ofHost0)
		l.beatSince(rebooted, time.Second, 0)
		l.want(coflow.Failed, forgotten)
		if told := l.leases[0].RecordsFrom; told != 2 {
			t.Errorf("after the next coflow the agent is told %d", told)
		}
	}
}

func TestALeaderTellsAnAgentWhichCoflowsItsRecordCovers(t *testing.T) {
	l := newTerm(t, Progress{})
	l.config.FirstID = 65
	admit := func(a Admission, id coflow.ID, want ...coflow.ID) {
		t.Helper()
		a.Ticket = coflow.Ticket{Coflow: id, Weight: 1}
		l.Admit(l.now, a)
		l.pass(2 * Period)
		if got := []coflow.ID{l.leases[0].RecordsFrom, l.leases[1].RecordsFrom}; !slices.Equal(got, want) {
			t.Errorf("after coflow %d the agents are told %v, want %v", id, got, want)
		}
	}
	l.Admit(l.now, Admission{Ticket: coflow.Ticket{Coflow: 70, Weight: 1}})
	l.pass(time.Second)
	l.report(0, wire.Report{RecordsAge: time.Hour})
	l.report(1, wire.Report{RecordsAge: time.Millisecond})
	admit(Admission{}, 69, 65, 0) // It has queued.
	admit(Admission{Redeemed: true}, 71, 65, 0)
	admit(Admission{}, 72, 65, 72)
	admit(Admission{}, 73, 65, 72)
	l.report(2, wire.Report{RecordsAge: 3 * Period})
	if told := l.leases[2].RecordsFrom; told != 73 {
		t.Errorf("an agent that is heard late is told %d", told)
	}
}

func TestADeadAgentsLateReportHidesNoLostRecord(t *testing.T) {
	l := newTerm(t, Progress{})
	l.pass(time.Second)
	l.restart(0, wire.Report{RecordsAge: time.Millisecond})
	l.restart(0, wire.Report{RecordsAge: time.Hour, RecordsFrom: 1})
	l.Seal(l.now, 1, ofHost0)
	l.beat(time.Second, 0)
	l.want(coflow.Failed, forgotten)
}

func TestALeaderVouchesOnlyForAHostsFirstAgent(t *testing.T) {
	young := wire.Report{RecordsAge: time.Millisecond}
	blank := wire.Report{RecordsAge: time.Millisecond, Blank: true}
	for name, c := range map[string]struct {
		joined bool
		agents []wire.Report
		want   coflow.State
	}{
		"of a host that has just joined":     {true, []wire.Report{blank}, coflow.Complete},
		"not if another may have heard it":   {false, []wire.Report{blank}, coflow.Failed},
		"not if the agent has found a trace": {true, []wire.Report{young}, coflow.Failed},
		"not if it has heard another":        {true, []wire.Report{blank, blank}, coflow.Failed},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTerm(t, Progress{})
			if c.joined {
				l.join(0)
			}
			l.beat(time.Second, 1, 2)
			for _, first := range c.agents {
				l.restart(0, first)
			}
			if told := l.leases[0].RecordsFrom; (told == 1) != (c.want == coflow.Complete) {
				t.Errorf("the agent is told that its records begin at coflow %d", told)
			}
			l.Seal(l.now, 1, ofHost0)
			l.beatSince(l.now, time.Second, 0)
			l.want(c.want, "")
		})
	}
}

func TestANewLeaderAwaitsOnlyTheHostsThatHadSomethingOpen(t *testing.T) {
	for _, seal := range []coflow.Seal{{Tunnels: true}, {Tunnels: true, Hosts: []coflow.Host{0, 1, 2}}} {
		l := newTerm(t, Progress{})
		l.report(0, receiving(1, 1))
		l.Seal(l.now, 1, seal)
		l.beat(2*housekeepingPeriod, 0, 1, 2)
		l = l.failOver()
		l.Seal(l.now, 1, seal)
		l.beat(2*ackGracePeriod, 1)
		l.want(coflow.Active, "")
		l.beat(time.Second, 0)
		l.want(coflow.Complete, "")
	}
}

// The exit is cut off, either before the leader's term or in it.
func TestNoSilenceOfAnExitCompletesACoflowWhoseEntranceHasLostItsDisk(t *testing.T) {
	for name, heardOnce := range map[string]bool{"never heard": false, "heard once": true} {
		t.Run(name, func(t *testing.T) {
			l := newTerm(t, Progress{}).failOver()
			if heardOnce {
				l.beat(ackGracePeriod, 0, 1, 2)
			}
			l.beat(4*time.Second, 2)
			l.restart(0, wire.Report{RecordsAge: time.Millisecond})
			l.Seal(l.now, 1, ofHost0)
			for began := l.now; l.now < began+2*ackGracePeriod; l.beat(100*time.Millisecond, 2) {
				l.report(0, wire.Report{RecordsAge: l.now - began + 1})
			}
			l.want(coflow.Failed, forgotten)
		})
	}
}

func TestARetryIsOverOnceNoHostHasItsReader(t *testing.T) {
	for name, c := range map[string]struct {
		failOver, returns bool
		beating           []coflow.Host
		want              coflow.State
	}{
		"its agent has lost its disk":        {beating: []coflow.Host{1}, want: coflow.Complete},
		"also after a failover":              {failOver: true, beating: []coflow.Host{0, 1, 2}, want: coflow.Complete},
		"but not if the reader has returned": {returns: true, beating: []coflow.Host{0, 1, 2}, want: coflow.Active},
		"nor while its host is silent":       {beating: []coflow.Host{0, 2}, want: coflow.Active},
		"or any host, after a failover":      {failOver: true, beating: []coflow.Host{0, 1}, want: coflow.Active},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTerm(t, Progress{})
			waiting := wire.Report{Acks: []wire.Acked{{Coflow: 1, Attempt: 1, Stage: wire.Begun, Receiver: 1}, {Coflow: 1, Receiver: 2}}}
			l.report(1, waiting)
			if c.failOver {
				l = l.failOver()
			}
			l.Seal(l.now, 1, coflow.Seal{Flows: coflow.FirstFlows(1)})
			l.restart(1, wire.Report{})
			if c.returns {
				l.report(1, waiting)
			}
			l.beat(readerPatience/2, c.beating...)
			l.want(coflow.Active, "")
			l.beat(2*readerPatience, c.beating...)
			l.want(c.want, "")
		})
	}
}

// The first leader knows that the record is older than the coflow, and its lease that says so is lost.
func TestAFailoverFailsNoCoflowThatIsYoungerThanTheRecord(t *testing.T) {
	l := newTerm(t, Progress{})
	l.beatSince(-time.Minute, time.Second, 0)
	l = l.failOver()
	l.Seal(l.now, 1, ofHost0)
	l.beatSince(-time.Hour, time.Second, 0)
	l.want(coflow.Complete, "")
}

func TestASavedDatingHoldsOnlyForItsLedger(t *testing.T) {
	for want, ledger := range map[coflow.State]uint64{coflow.Complete: 7, coflow.Failed: 8} {
		l := newTerm(t, Progress{})
		l.restart(0, wire.Report{RecordsAge: time.Minute, Ledger: 7})
		l = l.failOver()
		l.restart(0, wire.Report{RecordsAge: time.Hour, Ledger: ledger})
		l.Seal(l.now, 1, ofHost0)
		l.beatSince(-time.Hour, time.Second, 0)
		l.want(want, map[coflow.State]string{coflow.Failed: forgotten}[want])
	}
}

func TestASavedDatingCoversNoOlderCoflow(t *testing.T) {
	l := newTerm(t, Progress{})
	l.pass(time.Second)
	l.restart(0, wire.Report{RecordsAge: time.Millisecond})
	l.Admit(l.now, Admission{Ticket: coflow.Ticket{Coflow: 3, Weight: 1}})
	l = l.failOver()
	l.Seal(l.now, 1, ofHost0)
	l.beatSince(-time.Hour, time.Second, 0)
	l.want(coflow.Failed, forgotten)
	if told := l.leases[0].RecordsFrom; told != 3 {
		t.Errorf("the next leader tells the agent %d", told)
	}
}

func TestALeadersWordForANewHostOutlivesIt(t *testing.T) {
	l := newTerm(t, Progress{})
	l.join(0)
	l.pass(time.Second)
	l.restart(0, wire.Report{RecordsAge: time.Millisecond, Blank: true})
	l = l.failOver()
	l.Seal(l.now, 1, ofHost0)
	l.beatSince(l.now, time.Second, 0)
	l.want(coflow.Complete, "")
}

func TestADatingIsSavedOnceAndOnlyIfItsAgentLacksIt(t *testing.T) {
	l := newTerm(t, Progress{})
	for _, want := range [][]Dating{{{Host: 0, From: 1}}, nil} {
		l.report(0, wire.Report{RecordsAge: time.Hour})
		l.report(1, wire.Report{RecordsAge: time.Hour, RecordsFrom: 1})
		if got := l.Datings(); !slices.Equal(got, want) {
			t.Errorf("the leader saves %v, want %v", got, want)
		}
	}
}

// The host rebooted an hour before the coflow was registered, and the leader of that time never heard it.
func TestAFailoverFailsNoCoflowThatIsYoungerThanAnUnheardRecord(t *testing.T) {
	l := newTerm(t, Progress{}).failOver()
	l.inheritAged(time.Minute)
	l.Seal(l.now, 1, ofHost0)
	l.beatSince(-time.Hour, time.Second, 0)
	l.want(coflow.Complete, "")
}

// inheritAged admits coflow 1 again, as one that is inherited and has a known age.
func (l *term) inheritAged(age time.Duration) {
	l.End(1, coflow.Unknown)
	l.highestID = 0
	l.Admit(l.now, Admission{Ticket: coflow.Ticket{Coflow: 1, Weight: 1}, Idle: 10 * time.Minute, Inherited: true})
	l.SetAges(func(coflow.ID) (coflow.Time, bool) { return l.now - age, true })
}

func TestAnInheritedCoflowWaitsForItsAgeOnlyIfThatMatters(t *testing.T) {
	for want, known := range map[coflow.State]bool{coflow.Complete: true, coflow.Failed: false} {
		l := newTerm(t, Progress{}).failOver()
		l.config.AgesFollow = true
		l.Seal(l.now, 1, ofHost0)
		l.beatSince(-time.Hour, 2*ackGracePeriod, 0)
		if len(l.found) > 0 {
			t.Fatalf("the coflow has ended: %v", l.found)
		}
		l.SetAges(func(coflow.ID) (coflow.Time, bool) { return -time.Minute, known })
		l.beatSince(-time.Hour, time.Second, 0)
		l.want(want, "")
	}
	l := newTerm(t, Progress{}).failOver()
	l.config.AgesFollow = true
	l.Seal(l.now, 1, ofHost0)
	l.beat(2*ackGracePeriod, 0)
	l.want(coflow.Complete, "")
}

// The earlier agent needed no lease to take connections, however far back its records went.
func TestNoLeaderVouchesForANewHostAfterAnAgentWithWholeRecords(t *testing.T) {
	l := newTerm(t, Progress{})
	l.join(0)
	l.logStalls = true
	l.pass(time.Second)
	l.restart(0, wire.Report{RecordsAge: time.Hour, RecordsFrom: 1})
	l.restart(0, wire.Report{RecordsAge: time.Millisecond, Blank: true})
	rebooted := l.now
	l.saveDatings()
	l.Seal(l.now, 1, ofHost0)
	l.beatSince(rebooted, time.Second, 0)
	l.want(coflow.Failed, forgotten)
}

// A coflow with a higher ID may be the older, so an inherited one's age tells an agent nothing.
func TestTheAgeOfAnInheritedCoflowHoldsForItAlone(t *testing.T) {
	for want, age := range map[coflow.State]time.Duration{coflow.Complete: time.Minute, coflow.Failed: time.Hour + time.Millisecond} {
		l := newTerm(t, Progress{}).failOver()
		l.inheritAged(age)
		l.Seal(l.now, 1, ofHost0)
		l.beatSince(-time.Hour, time.Second, 0)
		l.want(want, map[coflow.State]string{coflow.Failed: forgotten}[want])
		if told := l.leases[0].RecordsFrom; told != 0 {
			t.Errorf("the agent is told that its records begin at coflow %d", told)
		}
	}
}

// As above, but the log has no time for the coflow on the new leader's clock.
func TestAFailoverFailsNoCoflowOfUnknownAgeThatIsYoungerThanAnUnheardRecord(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "N81", Symptom: forgotten}) {
		return
	}
	l := newTerm(t, Progress{}).failOver()
	l.Seal(l.now, 1, ofHost0)
	l.beatSince(-time.Hour, time.Second, 0)
	l.want(coflow.Complete, "")
}

// The host was added under the first leader, and its first agent starts under the second.
func TestAFailoverFailsNoCoflowForAHostThatWasNeverHeard(t *testing.T) {
	l := newTerm(t, Progress{})
	l.join(0)
	l = l.failOver()
	l.restart(0, wire.Report{RecordsAge: time.Millisecond, Blank: true})
	l.Seal(l.now, 1, coflow.Seal{Tunnels: true})
	l.beatSince(l.now, time.Second, 0)
	l.want(coflow.Complete, "")
}

// The leader may have been replaced, and its successor may have let an earlier agent take connections.
func TestANewHostGetsNoLeaseUntilTheLogKnowsThatItWasHeard(t *testing.T) {
	blank := wire.Report{RecordsAge: time.Millisecond, Blank: true}
	for want, earlier := range map[coflow.ID]wire.Report{1: blank, 0: {RecordsAge: time.Millisecond}} {
		l := newTerm(t, Progress{})
		l.join(0)
		l.logStalls = true
		l.pass(time.Second)
		for _, first := range []wire.Report{earlier, blank} {
			l.restart(0, first)
			l.pass(time.Second)
			if l.leases[0].Fence.Seq != 0 {
				t.Fatal("the agent has a lease")
			}
		}
		l.saveDatings()
		l.pass(Period)
		if got := l.leases[0]; got.Fence.Seq != 1 || got.RecordsFrom != want {
			t.Errorf("lease %d says that the records begin at coflow %d, want %d", got.Fence.Seq, got.RecordsFrom, want)
		}
	}
}

func TestNoLaterLeaderVouchesForAHostThatHasHadALease(t *testing.T) {
	for _, wasBlank := range []bool{false, true} {
		l := newTerm(t, Progress{})
		l.join(0)
		l.pass(time.Second)
		l.restart(0, wire.Report{RecordsAge: time.Millisecond, Blank: wasBlank})
		l = l.failOver()
		l.restart(0, wire.Report{RecordsAge: time.Millisecond, Blank: true})
		l.Seal(l.now, 1, ofHost0)
		l.beatSince(l.now, time.Second, 0)
		l.want(coflow.Failed, forgotten)
	}
}

// The host is back before the leader has next kept house.
func TestARebootJustAfterItsHostHasAnsweredTheSealFailsNothing(t *testing.T) {
	for name, c := range map[string]struct {
		last    wire.Report
		answers bool
		want    coflow.State
	}{
		"it had nothing open":     {answers: true, want: coflow.Complete},
		"it had not answered":     {want: coflow.Failed},
		"it had a flow open":      {receiving(1, 1), true, coflow.Failed},
		"it still took tunnels":   {wire.Report{Coflows: []wire.HostCoflow{{Coflow: 1, Held: true}}}, true, coflow.Failed},
		"it was behind":           {wire.Report{Behind: []coflow.Tenant{0}}, true, coflow.Failed},
		"a connection was in use": {tallied(coflow.Tally{Opened: 1, Begun: 1}), true, coflow.Failed},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTerm(t, Progress{})
			l.pass(100 * time.Millisecond)
			l.Seal(l.now, 1, coflow.Seal{Tunnels: true})
			for i := 0; c.answers && i < 3; i++ {
				l.report(0, c.last)
				l.pass(50 * time.Millisecond)
			}
			rebooted := l.now
			l.restart(0, wire.Report{RecordsAge: 1})
			l.beatSince(rebooted, 2*ackGracePeriod, 0)
			l.want(c.want, "")
		})
	}
}

func TestASealWaitsForNoRemovedHost(t *testing.T) {
	for name, c := range map[string]struct {
		seal   coflow.Seal
		want   coflow.State
		reason string
	}{
		"strict":                         {coflow.Seal{}, coflow.Failed, "was removed from the cluster"},
		"it accepts broken connections":  {coflow.Seal{AcceptBroken: true}, coflow.Complete, ""},
		"that host's caller has not yet": {coflow.Seal{AcceptBroken: true, Unspoken: []coflow.Host{2}}, coflow.Failed, "had not accepted"},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTerm(t, Progress{})
			l.beat(2*ackGracePeriod, 0, 1, 2)
			l.Configure(l.now, Cluster{Settings: coflow.DefaultSettings(), Hosts: map[coflow.Host]coflow.Rate{0: wholePort, 1: wholePort}})
			c.seal.Tunnels, c.seal.Hosts = true, []coflow.Host{1, 2}
			l.Seal(l.now, 1, c.seal)
			l.beat(2*ackGracePeriod, 0, 1)
			l.want(c.want, c.reason)
		})
	}
}

func TestAHostThatVanishedFailsOnlyTheOlderSealsThatNameNoHosts(t *testing.T) {
	for name, c := range map[string]struct {
		before coflow.ID
		hosts  []coflow.Host
		want   coflow.State
	}{
		"it names none":    {2, nil, coflow.Failed},
		"it names another": {2, []coflow.Host{1}, coflow.Complete},
		"it is younger":    {1, nil, coflow.Complete},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTerm(t, Progress{})
			l.Configure(l.now, Cluster{Settings: coflow.DefaultSettings(), Hosts: map[coflow.Host]coflow.Rate{0: wholePort, 1: wholePort}, Vanished: []Vanished{{Host: 2, Before: c.before}}})
			l.Seal(l.now, 1, coflow.Seal{Tunnels: true, Hosts: c.hosts})
			l.beat(2*ackGracePeriod, 0, 1)
			l.want(c.want, "")
		})
	}
}

func TestAHostThatHasAnsweredASealMayVanish(t *testing.T) {
	for want, answering := range map[coflow.State][]coflow.Host{coflow.Complete: {0, 2}, coflow.Failed: {0}} {
		l := newTerm(t, Progress{})
		l.Seal(l.now, 1, coflow.Seal{Tunnels: true})
		l.beat(2*ackGracePeriod, answering...)
		l.Configure(l.now, Cluster{Settings: coflow.DefaultSettings(), Hosts: map[coflow.Host]coflow.Rate{0: wholePort, 1: wholePort}, Vanished: []Vanished{{Host: 2, Before: 2}}})
		l.beat(2*ackGracePeriod, 0, 1)
		l.want(want, "")
	}
}

// Host 2 answers the seal, and is replaced by host 7, which stays silent. Host 1 answers only the next leader.
func TestALaterLeaderKnowsThatAReplacedHostHadAnswered(t *testing.T) {
	l := newTerm(t, Progress{})
	l.Seal(l.now, 1, coflow.Seal{Tunnels: true})
	l.beat(2*ackGracePeriod, 0, 2)
	l = l.failOver()
	l.Configure(l.now, Cluster{
		Settings: coflow.DefaultSettings(), Hosts: map[coflow.Host]coflow.Rate{0: wholePort, 1: wholePort, 7: wholePort},
		Vanished: []Vanished{{Host: 2, Before: 2, Replaced: true, By: 7}},
	})
	l.Seal(l.now, 1, coflow.Seal{Tunnels: true})
	l.beat(3*ackGracePeriod, 0, 1)
	l.want(coflow.Complete, "")
}
