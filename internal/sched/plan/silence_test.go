package plan

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/verdict"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

var everyHostOfTerm = []coflow.Host{0, 1, 2}

func (l *term) removeAllHosts() { l.Configure(l.now, Cluster{Settings: coflow.DefaultSettings()}) }

// ZD1. The leader has never heard that host 2 has a part in the coflow.
func TestAPartitionFailsNoCoflowThatMayMoveBehindIt(t *testing.T) {
	const idle = 15 * time.Second
	cut := func(t *testing.T, failsOver bool) *term {
		l := newTerm(t, Progress{})
		l.beat(time.Second, 0, 1, 2)
		if failsOver {
			l = l.failOver()
		}
		l.activeCoflow(1).idle = idle
		l.beat(10*idle, 0, 1)
		l.want(coflow.Active, "")
		return l
	}
	for _, failsOver := range []bool{false, true} {
		t.Run("it has moved", func(t *testing.T) {
			l := cut(t, failsOver)
			l.report(2, wire.Report{}) // This follows lost ones.
			l.seq[2] = 0
			l.incarnations[2]++
			l.report(2, receiving(7, 1))
			l.beat(idle, 0, 1, 2)
			l.want(coflow.Active, "")
			l.beat(sealGrace+2*housekeepingPeriod, 0, 1, 2)
			l.want(coflow.Failed, "abandoned")
		})
		t.Run("the host has kept its seal", func(t *testing.T) {
			l := cut(t, failsOver)
			l.restart(2, wire.Report{})
			l.beat(sealGrace-time.Second, 0, 1, 2)
			l.Seal(l.now, 1, withWord)
			l.want(coflow.Complete, "")
		})
		t.Run("the host is removed", func(t *testing.T) {
			l := cut(t, failsOver)
			l.removeHost2(4)
			l.beat(2*housekeepingPeriod, 0, 1)
			l.want(coflow.Failed, "abandoned")
		})
	}
}

func TestTheReasonNamesARemovedHostThatTookPart(t *testing.T) {
	l := newTerm(t, Progress{})
	l.activeCoflow(1).idle = time.Second
	l.report(2, receiving(7, 1))
	l.beat(time.Minute, 0, 1)
	l.removeHost2(4)
	l.beat(2*housekeepingPeriod, 0, 1)
	l.want(coflow.Failed, "host 2 took part")
}

func TestHostsThatKeepFallingSilentPutNoTimeOutOffForEver(t *testing.T) {
	l := newTerm(t, Progress{})
	l.activeCoflow(1).idle = time.Minute
	for turn := coflow.Host(0); l.now < DeadAfter+2*time.Minute; turn++ {
		l.beat(30*time.Second, turn%3)
	}
	l.want(coflow.Failed, "abandoned")
}

// K205.
func TestTheWordWaitsForASilentWitness(t *testing.T) {
	for name, witness := range map[string]func(*term) *term{
		"an entrance that has told nothing": func(l *term) *term {
			l.Admit(l.now, Admission{Ticket: coflow.Ticket{Coflow: 1, Weight: 1}, Entrances: []coflow.Host{2}, Idle: 10 * time.Minute})
			return l
		},
		"a host whose session has timed out": func(l *term) *term {
			l.report(2, connected)
			l.beat(2*hostTimeout, 0, 1)
			return l
		},
		"a receiver that only a checkpoint names": func(l *term) *term {
			l.mark(2, wire.Watermark{Flow: coflow.FirstTunnelFlow, Bytes: 3, Sink: wire.TunnelSink(2, 0)})
			return l.failOver()
		},
	} {
		for _, c := range []struct {
			then   func(*term)
			want   coflow.State
			reason string
		}{
			{func(l *term) { l.restart(2, tallied(reset)) }, coflow.Failed, "a reset"},
			{func(l *term) { l.restart(2, wire.Report{}) }, coflow.Complete, ""},
			{func(l *term) { l.removeHost2(4) }, coflow.Complete, ""},
			{func(l *term) { l.beat(2*time.Second, 0, 1) }, coflow.Unverified, "host 2 " + verdict.Silence},
		} {
			t.Run(name, func(t *testing.T) {
				l := newTerm(t, Progress{})
				l.beat(time.Second, 0, 1, 2)
				l = witness(l)
				l.beat(time.Second+promptly, 0, 1)
				if l.IsSettled(l.now, 1) {
					t.Error("the seal's own commit would complete it")
				}
				l.Seal(l.now, 1, withWord)
				l.beat(witnessPatience-time.Second, 0, 1)
				l.want(coflow.Active, "")
				c.then(l)
				l.beat(promptly, 0, 1)
				l.want(c.want, c.reason)
				if got := l.found[0].Unheard; got != (c.want == coflow.Unverified) {
					t.Errorf("the ending says Unheard = %v", got)
				}
			})
		}
	}
}

// K205.
func TestTheWordStandsInOnlyForAnAcknowledgementWhoseRecordMayBeGone(t *testing.T) {
	failed := tallied(coflow.Tally{Outcome: coflow.InDoubt, Cause: "flow 0 has failed"})
	for name, c := range map[string]struct {
		story  func(*term)
		living []coflow.Host
		want   coflow.State
	}{
		"no record is gone":         {func(*term) {}, everyHostOfTerm, coflow.Active},
		"an agent has restarted":    {func(l *term) { l.restart(2, wire.Report{}) }, everyHostOfTerm, coflow.Active}, // XA2
		"a disk was lost":           {func(l *term) { l.wipe(2) }, everyHostOfTerm, coflow.Complete},
		"a host was removed":        {func(l *term) { l.removeHost2(4) }, []coflow.Host{0, 1}, coflow.Complete},
		"another host is silent":    {func(l *term) { l.wipe(2) }, []coflow.Host{0, 2}, coflow.Active},
		"a host has seen it fail":   {func(l *term) { l.wipe(2); l.report(0, failed) }, everyHostOfTerm, coflow.Active},
		"a host has it open":        {func(l *term) { l.wipe(2); l.report(0, receiving(1, 1)) }, everyHostOfTerm, coflow.Active},
		"it failed, and was resent": {func(l *term) { l.report(0, failed); l.report(0, attempt(0, 1, wire.Delivered, 0)) }, everyHostOfTerm, coflow.Complete},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTerm(t, Progress{})
			l.beat(time.Second, 0, 1, 2)
			c.story(l)
			l.beat(time.Second, c.living...)
			l.Seal(l.now, 1, coflow.Seal{Flows: coflow.FirstFlows(1), Received: true})
			l.beat(2*hostTimeout, c.living...)
			l.want(c.want, "")
		})
	}
}

// wipe gives a host a new agent on an empty disk.
func (l *term) wipe(h coflow.Host) {
	l.wiped = append(l.wiped, h)
	l.restart(h, wire.Report{})
}

// resting is the report of a host that has a connection open to another.
func resting(rest wire.Rest, farEnd coflow.Host) wire.Report {
	r := receiving(20, 1)
	r.Coflows[0].Rest, r.Coflows[0].Ports[coflow.Ingress].Backlogged = rest, 0
	r.FarEnds = []wire.FarEnd{{Coflow: 1, Host: farEnd}}
	return r
}

// XA1.
func TestTheWordWaitsForAFarEndHoweverLongItHasBeenSilent(t *testing.T) {
	for _, before := range []time.Duration{time.Second, 10 * time.Second, 2 * DeadAfter} {
		l := newTerm(t, Progress{})
		l.activeCoflow(1).idle = 3 * DeadAfter
		l.beat(time.Second, 0, 1, 2)
		l.beat(before, 0, 2)
		l.report(0, connected)
		l.Seal(l.now, 1, withWord)
		l.report(0, resting(wire.Drained, 1))
		l.beat(witnessPatience+time.Second, 0, 2)
		l.want(coflow.Unverified, "host 1 "+verdict.Silence)
	}
}

var witnessedWord = coflow.Seal{Tunnels: true, Received: true, Witnessed: true}

// newTermWithEntrance has a coflow whose only entrance is host 0.
func newTermWithEntrance(t *testing.T) *term {
	l := newTerm(t, Progress{})
	l.Admit(l.now, Admission{Ticket: coflow.Ticket{Coflow: 1, Weight: 1}, Entrances: []coflow.Host{0}, Idle: 10 * time.Minute})
	l.beat(time.Second, 0, 1, 2)
	return l
}

// XG5. A ticket opens connections on any host. This one is between hosts 1 and 2, so the entrance has never seen it.
func TestAWitnessSpeaksOnlyForItsOwnConnections(t *testing.T) {
	for name, seal := range map[string]coflow.Seal{"with no witness": withWord, "with one": witnessedWord} {
		t.Run(name, func(t *testing.T) {
			l := newTermWithEntrance(t)
			l.report(2, resting(wire.Unread, 1))
			l.beat(2*hostTimeout, 0)
			l.Seal(l.now, 1, seal)
			l.beat(witnessPatience+2*time.Second, 0)
			l.want(coflow.Unverified, verdict.Silence)
		})
	}
}

// afterTheWitnessIsLost has a connection from the entrance to host 1, a witnessed seal, and then reports from only some hosts.
func afterTheWitnessIsLost(t *testing.T, heard ...coflow.Host) *term {
	l := newTermWithEntrance(t)
	l.report(0, resting(wire.Drained, 1))
	l.beat(2*hostTimeout, heard...)
	l.Seal(l.now, 1, witnessedWord)
	l.beat(witnessPatience+2*time.Second, heard...)
	return l
}

// K202.
func TestTheWordDoesNotWaitForItsWitness(t *testing.T) {
	afterTheWitnessIsLost(t, 1, 2).want(coflow.Complete, "")
}

// K202. The log does not say which connections the witness has seen, so the leader cannot tell this from XG5.
func TestDeliveredOutlastsAFarEndThatItsWitnessHasSeen(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "K202", Symptom: verdict.Silence}) {
		return
	}
	afterTheWitnessIsLost(t, 2).want(coflow.Complete, "")
}

// XA3. Host 0 holds unread bytes after the word.
func TestNoFaultMakesAFalseWordTrue(t *testing.T) {
	closed := tallied(coflow.Tally{})
	for name, c := range map[string]struct {
		then func(*term)
		want coflow.State
	}{
		"they are read":           {func(l *term) { l.report(0, closed) }, coflow.Complete},
		"their host reboots":      {func(l *term) { l.restart(0, wire.Report{}) }, coflow.Unverified},
		"it loses sight of them":  {func(l *term) { l.report(0, tallied(coflow.Tally{Outcome: coflow.InDoubt})) }, coflow.Unverified},
		"a bystander restarts":    {func(l *term) { l.restart(2, wire.Report{}); l.report(0, closed) }, coflow.Complete},
		"the far end sees a loss": {func(l *term) { l.restart(0, wire.Report{}); l.report(1, tallied(reset)) }, coflow.Failed},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTerm(t, Progress{})
			l.report(0, receiving(20, 1))
			l.Seal(l.now, 1, withWord)
			l.report(0, resting(wire.Unread, 1))
			l.beat(2*time.Second, 0, 1, 2)
			c.then(l)
			l.beat(time.Second, 0, 1, 2)
			l.want(c.want, map[coflow.State]string{coflow.Unverified: "host 0 " + verdict.Belied}[c.want])
		})
	}
}

func TestAWordThatOvertakesAnEndingWaitsForTheSilentHost(t *testing.T) {
	l := newTerm(t, Progress{})
	l.Admit(l.now, Admission{Ticket: coflow.Ticket{Coflow: 1, Weight: 1}, Entrances: []coflow.Host{2}, Idle: 10 * time.Minute})
	l.beat(time.Second, 0, 1, 2)
	l.Seal(l.now, 1, noWord)
	l.beat(2*MaxSilence, 0, 1)
	l.want(coflow.Unverified, verdict.NoWord)
	l.found = nil
	l.Seal(l.now, 1, withWord)
	l.beat(10*time.Second, 0, 1)
	l.want(coflow.Active, "")
	l.restart(2, wire.Report{})
	l.beat(promptly, 0, 1, 2)
	l.want(coflow.Complete, "")
}

// XA9.
func TestWatermarksFromBehindACutShowThatACoflowHasMoved(t *testing.T) {
	const idle = 20 * time.Second
	l := newTerm(t, Progress{})
	l.activeCoflow(1).idle = idle
	l.beat(time.Second, 0, 1, 2)
	l.beat(10*idle, 0, 1)
	l.restart(2, wire.Report{})
	l.mark(2, wire.Watermark{Flow: coflow.FirstTunnelFlow, Bytes: 3, Sink: wire.TunnelSink(2, 0)})
	l.beat(idle, 0, 1, 2)
	l.want(coflow.Active, "")
	l.beat(sealGrace+3*housekeepingPeriod, 0, 1, 2)
	l.want(coflow.Failed, "abandoned")
}

func TestALongDeadEntranceHoldsUpNoNewCoflow(t *testing.T) {
	l := newTerm(t, Progress{})
	l.beat(time.Second, 0, 1, 2)
	l.beat(witnessPatience+time.Second, 0, 1)
	l.Admit(l.now, Admission{Ticket: coflow.Ticket{Coflow: 3, Weight: 1}, Entrances: []coflow.Host{0, 2}})
	if !l.IsSettled(l.now, 3) {
		t.Error("the word would wait for a host that was dead before the coflow began")
	}
}
