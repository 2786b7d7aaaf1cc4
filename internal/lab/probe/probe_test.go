package probe

import (
	"context"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

const (
	ms  = time.Millisecond
	sec = time.Second
)

func TestMachineNotesOnlyLongStalls(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	readings := []coflow.Time{0, 20 * ms, 140 * ms, 340 * ms, 360 * ms}
	var got []record.Stall
	Machine(ctx, func() coflow.Time {
		now := readings[0]
		readings = readings[1:]
		if len(readings) == 0 {
			cancel()
		}
		return now
	}, func(s record.Stall) { got = append(got, s) })
	if want := []record.Stall{{Start: 160 * ms, End: 340 * ms}}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestASharedProcessIsExcusedForWantOfAProcessorAndNotForADeadlock(t *testing.T) {
	const length = 2 * sec
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for name, test := range map[string]struct {
		agent   func(context.Context)
		starved bool
	}{
		"deadlocked": {func(ctx context.Context) { <-ctx.Done() }, false},
		"all at work": {func(ctx context.Context) {
			for ctx.Err() == nil {
			}
		}, true},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), length)
		for range 50 {
			go test.agent(ctx)
		}
		var excused time.Duration
		SharedProcess(ctx, clock.Now, func(s record.Stall) { excused += s.End - s.Start })
		cancel()
		if test.starved != (excused > length/2) {
			t.Errorf("%s: %v of %v excused", name, excused, length)
		}
	}
}

// A network says when the echo of a ping comes back, which may be coflow.Never.
type network func(peer coflow.Host, sent coflow.Time) coflow.Time

// survey probes for a minute from 1 s on, in virtual time, while some coflows stand still.
func survey(step time.Duration, net network, still ...[]coflow.Host) (stalls []record.Stall, pings int) {
	type echo struct {
		peer       coflow.Host
		sent, back coflow.Time
	}
	var paths Paths
	var flying []echo
	for now := sec; now < 61*sec; now += step {
		flying = slices.DeleteFunc(flying, func(e echo) bool {
			if e.back <= now {
				paths.Echo(e.peer, e.back-e.sent)
			}
			return e.back <= now || e.back == coflow.Never
		})
		for _, peer := range paths.Next(now, still) {
			flying = append(flying, echo{peer, now, net(peer, now)})
			pings = pings + 1
		}
	}
	return paths.Stalls(0), pings
}

// pause holds back or drops what is sent to some peers for a while from 10 s on.
func pause(length time.Duration, drops bool, peers ...coflow.Host) network {
	return func(peer coflow.Host, sent coflow.Time) coflow.Time {
		switch {
		case !slices.Contains(peers, peer) || sent < 10*sec || sent >= 10*sec+length:
			return sent + ms
		case drops:
			return coflow.Never
		}
		return 10*sec + length + ms
	}
}

func TestAPauseIsSeenOnItsOwnPathsAndNoLongerThanItLasted(t *testing.T) {
	for _, drops := range []bool{false, true} {
		stalls, _ := survey(PingInterval, pause(sec, drops, 1, 2, 3), []coflow.Host{1, 2, 3}, []coflow.Host{4})
		var peers []coflow.Host
		for _, s := range stalls {
			peers = append(peers, *s.Peer)
			if s.Start < 10*sec || s.End > 11*sec || s.End-s.Start < 750*ms {
				t.Errorf("a pause from 10 to 11 s was seen from %v to %v", s.Start, s.End)
			}
		}
		slices.Sort(peers)
		if !slices.Equal(peers, []coflow.Host{1, 2, 3}) {
			t.Errorf("saw stalls towards %v", peers)
		}
	}
}

func TestWhatIsNoStall(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	count := 0
	losing := func(lost func() bool) network {
		return func(_ coflow.Host, sent coflow.Time) coflow.Time {
			if lost() {
				return coflow.Never
			}
			return sent + ms
		}
	}
	for name, test := range map[string]struct {
		step time.Duration
		net  network
	}{
		"a pause of 100 ms":        {PingInterval, pause(100*ms, true, 1)},
		"a loss of 10%":            {PingInterval, losing(func() bool { return random.IntN(10) == 0 })},
		"a long path":              {PingInterval, func(_ coflow.Host, sent coflow.Time) coflow.Time { return sent + 300*ms }},
		"a queue that grows":       {PingInterval, func(_ coflow.Host, sent coflow.Time) coflow.Time { return 2*sent - 700*ms }},
		"few losses, slowly found": {90 * ms, losing(func() bool { count++; return count%4 != 0 })},
	} {
		if stalls, _ := survey(test.step, test.net, []coflow.Host{1}); len(stalls) > 0 {
			t.Errorf("%s was taken for %d stalls", name, len(stalls))
		}
	}
}

func TestPingsAreFew(t *testing.T) {
	var wide []coflow.Host
	for peer := range coflow.Host(500) {
		wide = append(wide, peer)
	}
	_, idle := survey(PingInterval, pause(0, false))
	_, healthy := survey(PingInterval, pause(0, false), wide)
	_, cutOff := survey(PingInterval, pause(time.Hour, true, wide...), wide)
	if idle > 0 || healthy > int(time.Minute/IdleInterval) || cutOff > mostPerRound*int(time.Minute/PingInterval) {
		t.Errorf("%d pings when idle, %d for a wide coflow on healthy paths, and %d when cut off", idle, healthy, cutOff)
	}
}

func TestALateOrSilentPeerGetsFewPings(t *testing.T) {
	for name, net := range map[string]network{
		"late":   func(_ coflow.Host, sent coflow.Time) coflow.Time { return sent + 300*ms },
		"later":  func(_ coflow.Host, sent coflow.Time) coflow.Time { return sent + sent/10 },
		"silent": func(coflow.Host, coflow.Time) coflow.Time { return coflow.Never },
	} {
		if _, pings := survey(PingInterval, net, []coflow.Host{1}); pings > 150 {
			t.Errorf("a %s peer got %d pings in a minute", name, pings)
		}
	}
}

func TestAPeerThatWasGivenUpIsWatchedAgainOnceItAnswers(t *testing.T) {
	stalls, _ := survey(PingInterval, func(peer coflow.Host, sent coflow.Time) coflow.Time {
		if sent < 8*sec {
			return coflow.Never
		}
		return pause(sec, true, 1)(peer, sent)
	}, []coflow.Host{1})
	if len(stalls) != 2 || stalls[0].End > sec+mostMissed*PingInterval || stalls[1].Start < 10*sec {
		t.Errorf("got %+v", stalls)
	}
}
