//go:build !race

// These runs use one thread each, so the race detector would only make them twenty times slower.

package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/sched/host"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func under(policy coflow.Policy, c Config) Config {
	c.Settings.Policy = policy
	return c
}

func atMost(t *testing.T, what string, got, limit float64) {
	t.Helper()
	if got > limit {
		t.Errorf("%s is %.3f, want at most %.3f", what, got, limit)
	}
}

func TestSmallShufflesPassAGiant(t *testing.T) {
	t.Parallel()
	c := scenario(t, "mesh", 16, 3*time.Second, 1, "")
	ours := play(t, c)
	fair := play(t, under(coflow.Fair, c))
	atMost(t, "small p99 slowdown", ours.Classes["small"].Slowdown.P99, min(4.5, fair.Classes["small"].Slowdown.P99/2))
	atMost(t, "the giant's slowdown", ours.Classes["giant"].Slowdown.Mean, 1.05*fair.Classes["giant"].Slowdown.Mean)
}

func TestPeakBeatsEveryBaseline(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	c := scenario(t, "peak", 20, 15*time.Second, 1, "")
	ours := play(t, c)
	atMost(t, "small p99 slowdown", ours.Sizes["small"].Slowdown.P99, 4)
	for _, policy := range []coflow.Policy{coflow.Fair, coflow.Aalo, coflow.NCDRF} {
		theirs := play(t, under(policy, c))
		atMost(t, fmt.Sprint("small p99 against ", policy), ours.Sizes["small"].Slowdown.P99, theirs.Sizes["small"].Slowdown.P99/1.5)
		atMost(t, fmt.Sprint("mean CCT against ", policy), ours.Sizes["all"].CCT.Mean, theirs.Sizes["all"].CCT.Mean)
	}
	// Strict Aalo comes nearer, and pays for it by starving large coflows.
	strict := play(t, under(coflow.AaloStrict, c))
	atMost(t, "small p99 against strict Aalo", ours.Sizes["small"].Slowdown.P99, strict.Sizes["small"].Slowdown.P99)
	if strict.Promises[report.Progress].Held {
		t.Error("no coflow stalled under strict Aalo, so its queues were not strict")
	}
}

func withSlowHosts(t *testing.T, hosts int, seed uint64, part float64) Config {
	c := scenario(t, "peak", hosts, 20*time.Second, seed, "")
	c.Workload.ScaleDown(250)
	c.RoundTrip = time.Millisecond
	c.SlowHosts = part
	return c
}

// One run's p99 is a few coflows on two hosts, and moves between 10 and 28 with the seed or with any change at all.
// The mean is about 18. It is 55 without the brake, and 21 with one that bears three times the queue.
func TestSmallShufflesPassLargeOnesOnHostsThatAreSlowerThanTheirPorts(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const seeds = 64
	var p99s [seeds]float64
	t.Run("play", func(t *testing.T) {
		for seed := range uint64(seeds) {
			t.Run(fmt.Sprint(1+seed), func(t *testing.T) {
				t.Parallel()
				p99s[seed] = play(t, withSlowHosts(t, 20, 1+seed, 0.6)).Sizes["small"].Slowdown.P99
			})
		}
	})
	if t.Failed() {
		return
	}
	slowed := 1.0
	for _, p99 := range p99s {
		slowed *= math.Pow(p99, 1.0/seeds)
	}
	atMost(t, "the geometric mean of small p99 slowdown", slowed, 19)
	if slowed < 8 {
		t.Errorf("small p99 slowdown is %.1f, so the hosts were not slow", slowed)
	}
}

// When each flow pleaded and claimed for itself, such a host did little else, and broke progress and tenant_share.
func TestPromisesHoldOnHostsThatCarryHalfOfTheirPorts(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	r := play(t, withSlowHosts(t, 100, 1, 0.5))
	atMost(t, "small p99 slowdown", r.Sizes["small"].Slowdown.P99, 150)
	if r.Promises[report.TenantShare].Checked == 0 {
		t.Error("the run was too short to check the share")
	}
}

// Such a host once took its own queue for a long path, and let it grow to half a second. And its receivers gave away
// the room for credit that it used late.
func TestPromisesHoldOnHostsThatCarryTwoFifthsOfTheirPorts(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	if play(t, withSlowHosts(t, 100, 2, 0.4)).Promises[report.TenantShare].Checked == 0 {
		t.Error("the run was too short to check the share")
	}
}

// Some 2,000 coflows wait at the slow host. With a packet for each of their messages, they stalled for 9 s.
func TestPromisesHoldUnderAFloodAtASlowHost(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	c := scenario(t, "squeeze", 4, 0, 1, "")
	c.Workload.ScaleDown(250)
	c.SlowHosts = 0.8
	if play(t, c).Promises[report.TenantShare].Checked == 0 {
		t.Error("the run was too short to check the share")
	}
}

func TestTricksDoNotDoubleTheNeighboursSlowdown(t *testing.T) {
	t.Parallel()
	honest := play(t, scenario(t, "honest", 4, 20*time.Second, 1, ""))
	for _, trick := range []string{"chopped", "sliced", "padded", "understated"} {
		tricked := play(t, scenario(t, trick, 4, 20*time.Second, 1, ""))
		for _, class := range []string{"small", "mid"} {
			atMost(t, trick+": "+class, tricked.Classes[class].Slowdown.Mean, 2*honest.Classes[class].Slowdown.Mean)
		}
	}
}

func TestAWideGiantLeavesTheTopQueueEarly(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, unstated := range []bool{false, true} {
		c := scenario(t, "hol", 2000, 0, 1, "")
		c.Workload.Coflows = c.Workload.Coflows[:1]
		c.Unstated = unstated
		s, err := newSimulation(c)
		if err != nil {
			t.Fatal(err)
		}
		// The most that a port had moved, and the latest time, at which it still had the giant in the top queue.
		var moved coflow.Bytes
		var latest time.Duration
		seen := false
		arrives := warmUp + c.Workload.Coflows[0].At
		s.engine.run(func(now coflow.Time) bool {
			for _, m := range s.machines {
				if now >= arrives {
					moved, latest = inTopQueue(m.core, moved, latest, now-arrives)
					_, known := m.core.Coflows.Queue(1, coflow.Egress)
					seen = seen || known
				}
			}
			return now > arrives+40*time.Millisecond
		})
		t.Logf("unstated %v: in the top queue until %v, and for at most %d bytes of a port", unstated, latest, moved)
		if !seen || latest > 30*time.Millisecond || !unstated && moved > coflow.MB {
			t.Errorf("unstated %v: it was in the top queue for %v and %d bytes of a port", unstated, latest, moved)
		}
	}
}

func inTopQueue(h *host.Host, moved coflow.Bytes, latest, now time.Duration) (coflow.Bytes, time.Duration) {
	for side, flows := range h.Stats(now).Flows {
		if queue, known := h.Coflows.Queue(1, coflow.Side(side)); flows > 0 && known && queue == 0 {
			moved = max(moved, h.Stats(now).Moved[side])
			latest = now
		}
	}
	return moved, latest
}

// throughput is the mean utilisation between two times.
func throughput(r *report.Report, from, to time.Duration) (mean float64) {
	step := time.Duration(r.Utilisation.StepMS * float64(time.Millisecond))
	values := r.Utilisation.Values[from/step : to/step]
	for _, v := range values {
		mean += v / float64(len(values))
	}
	return mean
}

func TestLosingTheLeaderInTheBurstCostsNoLeaseAndLittleThroughput(t *testing.T) {
	t.Parallel()
	calm := throughput(play(t, scenario(t, "peak", 12, 10*time.Second, 1, "")), 4*time.Second, 7*time.Second)
	for _, kind := range []string{"kill", "pause", "cut"} {
		r := play(t, scenario(t, "peak", 12, 10*time.Second, 1, kind+"-leader@4.3s+2s"))
		if r.Promises[report.Floor].Checked > 0 || r.Promises[report.ServiceRollback].Checked == 0 {
			t.Errorf("%s: a lease expired, or there was no failover", kind)
		}
		atMost(t, kind+": nine tenths of the calm throughput", 0.9*calm, throughput(r, 4*time.Second, 7*time.Second))
	}
}

func TestAllCoordinatorsGoneFor70Seconds(t *testing.T) {
	t.Parallel()
	r := play(t, scenario(t, "mesh", 8, 45*time.Second, 1, "kill-coordinators@2s+70s"))
	before := throughput(r, time.Second, 2*time.Second)
	if floor := throughput(r, 5*time.Second, 70*time.Second) / before; floor < 0.4 || floor > 0.53 {
		t.Errorf("at the floor, throughput was %.2f of what it had been", floor)
	}
	atMost(t, "nine tenths of the throughput before", 0.9*before, throughput(r, 73*time.Second, 74*time.Second))
	if r.Promises[report.Floor].Checked == 0 || r.Promises[report.TenantShare].Checked == 0 {
		t.Error("the audit had nothing to look at")
	}
}

func TestRandomRunsOnSlowPorts(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("shufflefair torture --brief --scale 250 --seed ", seed), func(t *testing.T) {
			t.Parallel()
			c, err := Brief(seed)
			if err != nil {
				t.Fatal(err)
			}
			c.Workload.ScaleDown(250)
			play(t, c)
		})
	}
}

// Each of these seeds broke a promise once. The guarantees' list of bugs says how.
func TestRandomRuns(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	for _, seed := range []uint64{4, 102, 529, 584, 1366, 2015, 2124, 3212, 7208, 7542, 10373} {
		t.Run(fmt.Sprint("shufflefair torture --brief --seed ", seed), func(t *testing.T) {
			t.Parallel()
			c, err := Brief(seed)
			if err != nil {
				t.Fatal(err)
			}
			play(t, c)
		})
	}
}

// One flow may have only a part of its sender's window. The giant fills the rest, and its credit must wait.
func TestOneLargeFlowPassesAGiantAtItsSender(t *testing.T) {
	t.Parallel()
	c := scenario(t, "lone", 10, 250*time.Millisecond, 1, "")
	one, giant := c.Workload.Coflows[0], workload.Coflow{ID: "giant", Tenant: 1}
	one.At, one.Class = 2*time.Second, "one"
	for to := coflow.Host(2); to < 10; to++ {
		giant.Flows = append(giant.Flows, workload.Flow{Dst: to, Bytes: 2 * coflow.GB})
	}
	c.Workload.Coflows = []workload.Coflow{giant, one}
	atMost(t, "the flow's slowdown", play(t, c).Classes["one"].Slowdown.Mean, 1.2)
}

// Such a host's queue looks like a path's to all its peers.
func TestYieldingDoesNotSinkASlowHost(t *testing.T) {
	t.Parallel()
	c := withSlowHosts(t, 20, 1, 0.6)
	c.Workload.Racks = workload.Racks{Hosts: 10, Uplink: 10 * c.Workload.Link}
	atMost(t, "small p99 slowdown", play(t, c).Sizes["small"].Slowdown.P99, 60)
}
