package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
)

// probe runs a simulation to its end, with a look at the coordinators at some moments of the workload.
func probe(t *testing.T, config Config, looks map[time.Duration]func(c *control)) {
	t.Helper()
	s, err := newSimulation(config)
	if err != nil {
		t.Fatal(err)
	}
	pending := len(looks)
	for at, look := range looks {
		s.control.agenda.add(warmUp+at, func() {
			pending--
			look(s.control)
		})
	}
	s.engine.run(s.watchdog(t.Context()))
	r, err := s.finish()
	if err != nil || r.Err() != nil || pending > 0 {
		t.Fatalf("%v, %v, and %d looks were not taken", err, r.Err(), pending)
	}
}

func TestACommitTakesTheConfiguredTime(t *testing.T) {
	t.Parallel()
	for _, commit := range []time.Duration{100 * time.Microsecond, DefaultCommit, time.Second} {
		config := scenario(t, "peak", 4, time.Second, 1, "")
		config.Commit = commit
		var took coflow.Time
		const whileIdle = -warmUp/2 - 1 // just before the homes ask for their quotas
		probe(t, config, map[time.Duration]func(*control){whileIdle: func(c *control) {
			began := c.now
			c.leader.propose(registry.Expire{}, func(registry.Coflow, error) { took = c.now - began })
		}})
		if took != commit {
			t.Errorf("a commit of %v took %v", commit, took)
		}
	}
}

func TestAForgetfulMemberWaitsForTheAbsentOne(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"wipe", "rewind"} {
		probe(t, scenario(t, "peak", 4, 6*time.Second, 1, "kill-member:0@2s+3s,"+kind+"-member:1@3s"), map[time.Duration]func(*control){
			4900 * time.Millisecond: func(c *control) {
				if problem := c.members[1].Status().Problem; c.leader != nil || !strings.HasSuffix(problem, "hears from c0") {
					t.Errorf("%s: there is a leader, or the member's problem is %q", kind, problem)
				}
			},
			5500 * time.Millisecond: func(c *control) {
				if c.leader == nil || len(c.healthy()) < Members {
					t.Errorf("%s: the members have not recovered", kind)
				}
			},
		})
	}
}

func TestLosingEveryDiskIsNoticed(t *testing.T) {
	t.Parallel()
	_, err := Run(t.Context(), scenario(t, "peak", 4, 5*time.Second, 1, "rewind-member:0@3s,rewind-member:1@3s,rewind-member:2@3s"))
	if err == nil || !strings.Contains(err.Error(), "not what was committed there before") {
		t.Errorf("got %v", err)
	}
}
