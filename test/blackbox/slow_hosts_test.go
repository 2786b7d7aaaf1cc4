package blackbox

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"
)

// This covers overloaded hosts. It is off because it needs many quiet cores. Turn it on before a release, as `make test-stress`
// does. No gain was measured. See journal/decisions/quick-tests.md.
var strain = flag.Bool("strain", false, "with -long, also run the audits of slow hosts, thousands of streams and millions of flows")

func needStrainFlag(t *testing.T) {
	needLongFlag(t)
	if !*strain {
		t.Skip("it needs many cores: pass -strain")
	}
}

// auditUnder is TestPromises with other faults. It also logs by how much each agent shrank its windows.
func auditUnder(t *testing.T, capacity float64, rounds []round, start func(*load)) {
	needStrainFlag(t)
	t.Parallel()
	r := &record{terms: terms{capacity: capacity, slice: *slice, lease: 2 * time.Second, weights: weights}}
	c := startCluster(t, r.terms, 6)
	braking := map[string]float64{}
	exercise(c, r, rounds, rand.New(rand.NewPCG(*seed, 0)), func(l *load) {
		start(l)
		l.workers.Go(func() {
			for l.pause(5 * time.Second) {
				for _, n := range c.hosts {
					braking[n.name] = max(braking[n.name], n.metric("shufflefair_braking_ratio"))
				}
			}
		})
	})
	checkPromises(c, r)
	t.Logf("braking: %.2v", braking)
}

// metric reads one of an agent's metrics, and returns 0 if the agent does not answer.
func (n *node) metric(name string) (value float64) {
	answer, err := (&http.Client{Timeout: time.Second}).Get("http://" + n.address(metricsPort) + "/metrics")
	if err != nil {
		return 0
	}
	defer answer.Body.Close()
	text, _ := io.ReadAll(answer.Body)
	_, rest, _ := strings.Cut(string(text), "\n"+name+" ")
	fmt.Sscan(rest, &value)
	return value
}

// One host is slow for a long time, first with coordinators and then at the floor. h0 is the crowded receiver, and h1
// one of its senders.
func TestSlowHosts(t *testing.T) {
	capacity := 100e6 / 8
	if *fast {
		capacity = fastPort
	}
	for name := range slowHostFaults {
		for _, host := range []string{"h0", "h1"} {
			run := func(title, leased, atFloor string) {
				t.Run(title+","+host, func(t *testing.T) {
					if name == "noisy-host" || name == "hogged-host" {
						needRealTime(t)
					}
					rounds := []round{{strings.Fields(leased), 40 * time.Second, host}, {strings.Fields("kill-all " + atFloor), 40 * time.Second, host}}
					auditUnder(t, capacity, rounds, (*load).start)
				})
			}
			run(name, name, name)
			// No one can tell brief stops that are a fault from those that are noise, so the promise must hold either
			// way. Only at the floor with a slice of over 25% is there no room for both, and there they are noise.
			if brief := name == "nudge-agent" || name == "noisy-host"; brief && *slice <= 0.25 {
				run(name+",excused", name+" excuse", name+" excuse")
			} else if brief {
				run(name+",excused", name+" excuse", name)
			}
		}
	}
}

// h1 has far more busy streams than its agent has buffers for, so it keeps taking bytes back and fetching them again.
func TestThousandsOfStreams(t *testing.T) {
	capacity := 1e9 / 8
	if *fast {
		capacity = fastPort
	}
	var rounds []round
	for _, kind := range []string{"kill-agent", "pause-agent", "lose-frames", "damage-frames", "wipe-agent"} {
		rounds = append(rounds, round{[]string{kind}, 2 * time.Second, "h1"}, round{[]string{kind}, 2 * time.Second, "h2"})
	}
	rounds = append(rounds, round{[]string{"kill-all"}, 65 * time.Second, ""})
	auditUnder(t, capacity, rounds, func(l *load) {
		l.start()
		for i := range 30 {
			pairs := make([][2]int, 100)
			for k := range pairs {
				pairs[k] = [2]int{1, []int{0, 2, 3, 4, 5}[(i+k)%5]}
			}
			l.workers.Go(func() { l.newJob([]string{"etl", "batch", "adhoc"}[i%3], nil).giant(pairs...) })
		}
	})
}

// A count must not grow by what a killed agent had received and not yet handed to its readers. On a slow port an
// agent holds such frames for a while.
func TestAReceiverThatKeepsBeingKilled(t *testing.T) {
	auditUnder(t, 20e6/8, []round{
		{[]string{"kill-again"}, 75 * time.Second, "h0"},
		{[]string{"kill-leader"}, 2 * time.Second, ""},
		{[]string{"kill-all"}, 10 * time.Second, ""},
	}, (*load).start)
}
