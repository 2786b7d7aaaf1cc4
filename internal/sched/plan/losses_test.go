package plan

import (
	"fmt"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

var ofHost0 = coflow.Seal{Tunnels: true, Hosts: []coflow.Host{0}}

func tallied(t coflow.Tally) wire.Report {
	return wire.Report{Tallies: []wire.CoflowTally{{Coflow: 1, Tally: t}}}
}

// restart gives a host a new agent, whose first report is r.
func (l *term) restart(h coflow.Host, r wire.Report) {
	l.incarnations[h]++
	l.seq[h] = 0
	l.leases[h] = wire.Lease{}
	l.report(h, r)
}

// failOver returns the next leader's term, in which no host has reported.
func (l *term) failOver() *term {
	l.pass(shards * CheckpointPeriod)
	next := newTerm(l.t, l.saved)
	next.incarnations = l.incarnations
	next.activeCoflow(1).inherited = true
	next.activeCoflow(1).began = -l.now
	return next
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

func TestDisksThatAreLostWhileNoLeaderListens(t *testing.T) {
	for name, c := range map[string]struct {
		known bool
		wiped []coflow.Host
		want  coflow.State
	}{
		"the entrance's, whose exits would know": {false, []coflow.Host{0}, coflow.Complete},
		"the entrance's and another":             {false, []coflow.Host{0, 1}, coflow.Failed},
		"both, after its connection has ended":   {true, []coflow.Host{0, 1}, coflow.Complete},
		"only others":                            {false, []coflow.Host{1, 2}, coflow.Complete},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTerm(t, Progress{})
			if c.known {
				l.report(0, tallied(coflow.Tally{Opened: 1, Begun: 1, Over: 1}))
			}
			l = l.failOver()
			for _, h := range c.wiped {
				l.restart(h, wire.Report{RecordsAge: time.Millisecond})
			}
			l.Seal(l.now, 1, ofHost0)
			l.beat(time.Second, 0, 1, 2)
			l.want(c.want, "")
		})
	}
}

func TestACoflowWhoseEntranceHasLostItsDiskWaitsForALateExit(t *testing.T) {
	l := newTerm(t, Progress{})
	l = l.failOver()
	l.restart(0, wire.Report{RecordsAge: time.Millisecond})
	l.Seal(l.now, 1, ofHost0)
	l.beat(3*ackGracePeriod, 0, 2)
	l.want(coflow.Active, "")
	l.report(1, wire.Report{Tallies: []wire.CoflowTally{{Coflow: 1, Tally: coflow.Tally{Opened: 1, Begun: 1}, Witness: 1}}})
	l.beat(2*ackGracePeriod, 0, 1, 2)
	l.want(coflow.Failed, "died with a tunnel")
}

func TestALeaderVouchesForAHostThatHasForgottenNothing(t *testing.T) {
	l := newTerm(t, Progress{})
	hosts := map[coflow.Host]coflow.Rate{0: wholePort, 1: wholePort}
	l.Configure(l.now, Cluster{Settings: coflow.DefaultSettings(), Hosts: hosts})
	hosts[2] = wholePort
	l.Configure(l.now, Cluster{Settings: coflow.DefaultSettings(), Hosts: hosts})
	l.report(0, wire.Report{RecordsAge: time.Hour})
	l.report(1, wire.Report{RecordsAge: time.Hour})
	l.restart(0, wire.Report{RecordsAge: time.Millisecond})
	l.report(2, wire.Report{RecordsAge: time.Millisecond})
	l.pass(2 * longSilence)
	l.restart(1, wire.Report{RecordsAge: time.Millisecond})
	for h, want := range []bool{true, false, true} {
		if age := l.leases[h].RecordsAge; age >= time.Hour != want {
			t.Errorf("host %d is told that its records are %v old", h, age)
		}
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

// The exit is cut off for minutes, either before the leader's term or in it.
func TestNoSilenceOfAnExitCompletesACoflowWhoseEntranceHasLostItsDisk(t *testing.T) {
	for name, heardOnce := range map[string]bool{"never heard": false, "heard once": true} {
		for _, returns := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", returns=", returns), func(t *testing.T) {
				l := newTerm(t, Progress{}).failOver()
				if heardOnce {
					l.beat(ackGracePeriod, 0, 1, 2)
				}
				l.beat(2*longSilence, 2)
				l.restart(0, wire.Report{RecordsAge: time.Millisecond})
				l.Seal(l.now, 1, ofHost0)
				l.beat(5*time.Minute, 0, 2)
				l.want(coflow.Active, "")
				if !returns {
					l.beat(6*time.Minute, 0, 2)
					l.want(coflow.Failed, "host 1 has been silent")
					return
				}
				l.report(1, wire.Report{Tallies: []wire.CoflowTally{{Coflow: 1, Tally: coflow.Tally{Opened: 1, Begun: 1, Incarnation: 99}, Witness: 1}}})
				l.restart(1, wire.Report{})
				l.beat(2*ackGracePeriod, 0, 1, 2)
				l.want(coflow.Failed, "died with a tunnel")
			})
		}
	}
}
