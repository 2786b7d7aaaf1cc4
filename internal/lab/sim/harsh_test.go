//go:build !race

package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

const slowLink = 100 * coflow.Mbps

// trickle is a flow whose bytes are produced slowly, for so long.
func trickle(src, dst coflow.Host, length time.Duration) workload.Flow {
	const rate = slowLink / 100
	return workload.Flow{Src: src, Dst: dst, Bytes: rate.Over(length), Produce: rate}
}

// every returns so many coflows with the same flows, a second apart from 2 s on.
func every(count int, flows ...workload.Flow) (coflows []workload.Coflow) {
	for i := range count {
		coflows = append(coflows, workload.Coflow{ID: fmt.Sprint(i), At: time.Duration(2+i) * time.Second, Flows: flows})
	}
	return coflows
}

// Each of these once broke a promise or stopped a job. Besides passing the audit, each coflow must end within the time
// given, which shows that no time-out had to run out and that no job had to start again.
func TestLongFaultsAndSecondEvents(t *testing.T) {
	t.Parallel()
	const s = time.Second
	bulk := workload.Flow{Src: 0, Dst: 1, Bytes: slowLink.Over(s)}
	for _, test := range []struct {
		name, faults string
		coflows      []workload.Coflow
		within       time.Duration
	}{
		{"a tunnel between unheard hosts", "cut-agent:0@1s+80s,cut-agent:1@1s+80s,tunnels@1s+2s", every(1, trickle(0, 1, 90*s)), 91 * s},
		{"a flow between unheard hosts", "cut-agent:0@3s+80s,cut-agent:1@3s+80s", every(1, trickle(0, 1, 90*s)), 91 * s},
		{"a tunnel beside a dead host", "kill-host:3@1s,tunnels@1s+9s", every(5, trickle(0, 1, s)), 2 * s},
		{"requests that arrive late", "late-requests@1s+20s", every(1, trickle(0, 1, 30*s)), 50 * s},
		{"retries on other hosts", "retry-elsewhere:1@1s+30s", every(20, trickle(0, 1, 3*s), trickle(2, 3, 5*s)), 7 * s},
		{"retries on the same host", "retry-here:1@1s+30s", every(20, trickle(0, 1, 3*s), trickle(2, 3, 5*s)), 7 * s},
		{"an empty disk after a change of capacity", "lower-capacity:0@1s+20s,kill-coordinators@4s+9s,wipe-agent:0@7s", every(4, bulk), 25 * s},
		{"a leader that reaches no agent", "cut-leader-agents@3s+100s", every(1, trickle(0, 1, 80*s)), 81 * s},
		{"a receiver that reboots", "reboot-host:1@4s", every(1, trickle(0, 1, 5*s)), 14 * s},
		{"a receiver that reboots, and a sender's agent that restarts", "reboot-host:1@4s+1s,kill-agent:0@4.5s+100ms", every(1, trickle(0, 1, 5*s)), 15 * s},
		{"a receiver that stays dead", "kill-host:1@4s", every(1, trickle(0, 1, 5*s)), 70 * s},
		{"both agents restart before a leader has heard", "kill-coordinators@2.5s+5s,restart-agent:0@4s,restart-agent:1@4s", every(1, trickle(0, 1, s)), 10 * s},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			w := &workload.Workload{Hosts: 4, Link: slowLink, Scale: 250, Tenants: []workload.Tenant{{Name: "a", Weight: 1}}, Coflows: test.coflows}
			faults, err := fault.Parse(test.faults, 1, Members, w)
			if err != nil {
				t.Fatal(err)
			}
			c := Config{Workload: w, Faults: faults, Seed: 1, Threads: 1}
			check := func(t *testing.T, c Config) {
				for _, o := range play(t, c).Outcomes {
					atMost(t, "a completion time", o.CCT.Seconds(), test.within.Seconds())
				}
			}
			check(t, c)
		})
	}
}

// A sender's restart voids credit, which its receiver grants again. That one's successor must not add to the same window.
func TestAgentsThatAreBackWithinAWindow(t *testing.T) {
	t.Parallel()
	var list []string
	for i := range time.Duration(20) {
		at := time.Second + i*300*time.Millisecond
		list = append(list, fmt.Sprintf("restart-agent:2@%v+20ms,restart-agent:1@%v+1ms", at, at+(i+1)*5*time.Millisecond))
	}
	c := scenario(t, "greedy", 4, 8*time.Second, 1, strings.Join(list, ","))
	c.Workload.ScaleDown(250)
	play(t, c)
}

// Each of these seeds broke a promise once, or came near. journal/measurements/the-tail-of-the-torture.md says how.
func TestHarshRunsThatOnceFailed(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	playHarsh(t, 1465, 1714, 2207, 2245, 3549, 5692, 10101)
}

func TestHarshRuns(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	playHarsh(t, 0, 1, 2)
}

func TestHarshRunsWithExtras(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	playHarsh(t, FirstSeedWithExtras, FirstSeedWithExtras+1, FirstSeedWithExtras+2, 800305, 803024, 804811)
}

// The seed has racks of three hosts behind uplinks of 15 and 30% of one port, and a slice of 40%.
func TestTheShareOfAnUplinkThatIsFarSlowerThanAPort(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	playHarsh(t, 2100033)
}

// In the first, agents restart with no leader to tell them of their uplinks. In the second, hundreds of flows have a doubtful peer.
func TestHarshRunsInRacksThatOnceFailed(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	playHarsh(t, 2000010, 5100029)
}

// C135 showed with this seed. Package coordinator has a test that depends on none.
func TestATicketThatIsRedeemedLateHasItsCountAtOnce(t *testing.T) {
	t.Parallel()
	playHarsh(t, 443)
}

// journal/measurements/in-place-in-the-simulator.md says what these seeds once broke.
func TestHarshRunsInPlace(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	playHarshWith(t, InPlace, 900000, 900001, 900010, 900014, 900018)
}

// journal/bugs/in-place/behind-a-long-queue.md says what these seeds once broke.
func TestCreditThatAnUndeclaredUplinkHoldsUp(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	playHarshWith(t, InPlace, 10000103, 10000111)
}

func TestAnUndeclaredUplinkOfATenthOfAPort(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	playHarsh(t, 10000002)
}

// A fault leaves a port too slow for whole segments. See journal/decisions/unit-probes.md and
// journal/measurements/fresh-seeds-in-place.md.
func TestACrowdInPlaceWhosePortIsCut(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	playHarshWith(t, InPlace, 3100010, 1320078)
}

func TestConnectionsInPlaceBehindSlowUndeclaredUplinks(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	playHarshWith(t, InPlace, 10000116, 10000300)
}

// A tenant is due nearly 40% of an idle uplink, whose opposite direction queues for 40 ms.
func TestAWideShareInPlaceWhoseCreditQueues(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	t.Run("as drawn", func(t *testing.T) {
		if !testenv.ExpectedToFail(t, testenv.Bug{ID: "T91", Symptom: `promises broken: (progress, )?tenant_share\n`, Parallel: true}) {
			play(t, harsh(t, InPlace, 3320114))
		}
	})
	t.Run("without the cut that leaves host 0 too slow for its 287 coflows", func(t *testing.T) {
		t.Parallel()
		c := harsh(t, InPlace, 3320114)
		c.Faults = slices.DeleteFunc(c.Faults, func(f fault.Fault) bool { return f.Kind == fault.LowerCapacity && f.Target == 0 })
		play(t, c)
	})
}

// harsh is the run of torture --scale 250 with that seed.
func harsh(t *testing.T, transports Transports, seed uint64) Config {
	c, err := Harsh(seed)
	if err != nil {
		t.Fatal(err)
	}
	c.Transports = transports
	c.Workload.ScaleDown(250)
	return c
}

func playHarsh(t *testing.T, seeds ...uint64) { playHarshWith(t, Streams, seeds...) }

func playHarshWith(t *testing.T, transports Transports, seeds ...uint64) {
	for _, seed := range seeds {
		t.Run(fmt.Sprint("shufflefair torture --scale 250 --transports ", transports, " --seed ", seed), func(t *testing.T) {
			t.Parallel()
			play(t, harsh(t, transports, seed))
		})
	}
}

// The registration is held up for as long as the old leader lives, and the next one hears neither host of the flow.
func TestAProvisionalCoflowsCountOutlivesItsLeader(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		w := &workload.Workload{Hosts: 4, Link: slowLink, Scale: 250, Tenants: []workload.Tenant{{Name: "a", Weight: 1}}}
		home := w.Driver(0)
		src, dst := (home+1)%4, (home+2)%4
		for i := range 8 {
			w.Coflows = append(w.Coflows, workload.Coflow{ID: fmt.Sprint(i), At: 2 * time.Second, Flows: []workload.Flow{{Src: src, Dst: dst, Bytes: 10 * coflow.KB}}})
		}
		list := fmt.Sprintf("late-requests@1.9s+1.2s,kill-coordinators@3.05s+1s,mute-agent:%d@3.1s+9s,mute-agent:%d@3.1s+9s", src, dst)
		faults, err := fault.Parse(list, seed, Members, w)
		if err != nil {
			t.Fatal(err)
		}
		play(t, Config{Workload: w, Faults: faults, Seed: seed, Threads: 1})
	}
}

// The audit can judge only the seals that jobs make, so a run must have each kind.
func TestJobsSealInEveryWay(t *testing.T) {
	t.Parallel()
	const s = time.Second
	w := &workload.Workload{Hosts: 4, Link: slowLink, Scale: 250, Tenants: []workload.Tenant{{Name: "a", Weight: 1}}}
	w.Coflows = every(60, trickle(0, 1, 3*s), trickle(2, 3, s))
	faults, err := fault.Parse("retry-elsewhere:1@1s+40s,tunnels@42s+30s,kill-agent:1@50.5s+200ms", 1, Members, w)
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	play(t, Config{Workload: w, Faults: faults, Seed: 1, Threads: 1, Record: dir})
	history, err := record.LoadHistory(dir)
	if err != nil {
		t.Fatal(err)
	}
	seals, endings := map[coflow.ID]record.Call{}, map[string]int{}
	for _, call := range history.Calls {
		if call.Op == record.Seal {
			seals[call.Coflow] = call
		}
	}
	for _, call := range history.Calls {
		seal := seals[call.Coflow]
		if call.Op != record.Wait || !call.State.Ended() {
			continue
		}
		words := []string{call.State.String()}
		for word, holds := range map[string]bool{
			"flows": seal.Flows > 0, "attempts": len(seal.Attempts) > 0, "received": seal.Received, "accept_broken": seal.AcceptBroken,
		} {
			if holds {
				words = append(words, word)
			}
		}
		slices.Sort(words[1:])
		endings[strings.Join(words, " ")]++
	}
	for _, want := range []string{
		"complete flows", "complete attempts flows", "complete flows received",
		"complete received", "complete accept_broken received", "unverified", "failed",
	} {
		if endings[want] == 0 {
			t.Errorf("no coflow is %q, among %v", want, endings)
		}
	}
}

// Only the receiver's kernel knows of what came while its agent was paused, and the connection has broken before that wakes.
func TestTheCountOfAConnectionInPlaceThatBreaksWhileItsReceiverIsPaused(t *testing.T) {
	t.Parallel()
	w := &workload.Workload{Hosts: 4, Link: slowLink, Scale: 250, Tenants: []workload.Tenant{{Name: "a", Weight: 1}}}
	late := workload.Flow{Src: 2, Dst: 3, Bytes: coflow.KB, After: 30 * time.Second} // Until then, no bytes hide a lack.
	w.Coflows = every(1, trickle(0, 1, 6*time.Second), late)
	for at := 7 * time.Second; at < 7200*time.Millisecond; at += 50 * time.Millisecond {
		faults, err := fault.Parse(fmt.Sprintf("pause-agent:1@4s+6s,reboot-host:0@%v+2s,kill-leader@20s+1s", at), 1, Members, w)
		if err != nil {
			t.Fatal(err)
		}
		play(t, Config{Workload: w, Faults: faults, Seed: 1, Threads: 1, Transports: InPlace})
	}
}
