package sim

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/lab/report"
)

func TestAnAuditChecksNothingThatIsSuspended(t *testing.T) {
	t.Parallel()
	c := scenario(t, "peak", 16, time.Second, 1, "")
	c.Settings = coflow.DefaultSettings()
	c.Settings.Mode = coflow.Observe
	r := play(t, c)
	for _, name := range coflow.NeedEnforcement {
		if v := r.Promises[name]; v.Checked != 0 || v.Note == "" {
			t.Errorf("%s is suspended, and its verdict is %+v", name, v)
		}
	}
	for _, name := range []string{report.ExactlyOnce, report.CompleteAfterAck, report.RegistrationDurable, report.NoSilentDrop} {
		if v := r.Promises[name]; v.Checked == 0 || !v.Held {
			t.Errorf("%s needs no enforcement, and its verdict is %+v", name, v)
		}
	}
}

// Half of the hosts change their mode twice under load. The others must keep their ports to capacity all through.
func TestEnforcingHostsKeepTheirPromisesBesideObservers(t *testing.T) {
	t.Parallel()
	s, err := newSimulation(scenario(t, "peak", 8, 4*time.Second, 1, ""))
	if err != nil {
		t.Fatal(err)
	}
	c := s.control
	for at, mode := range map[time.Duration]coflow.Mode{500 * time.Millisecond: coflow.Observe, 2 * time.Second: coflow.Enforce} {
		c.agenda.add(warmUp+at, func() {
			change := registry.Configure{Revision: c.registry.Setup().Revision}
			for _, h := range c.registry.Setup().Hosts[:4] {
				h.Mode = mode
				change.Hosts = append(change.Hosts, h)
			}
			c.leader.propose(change, func(registry.Coflow, error) {})
		})
		for _, m := range s.machines {
			m.agenda.add(warmUp+at+time.Second/2, func() {
				want := mode == coflow.Observe && m.id < 4
				if m.core.Stats(m.local).Observing != want {
					t.Errorf("half a second after the change to %v, host %d has the wrong mode", mode, m.id)
				}
			})
		}
	}
	s.engine.run(s.watchdog(t.Context()))
	r, err := s.finish()
	if err != nil {
		t.Fatal(err)
	}
	if err := r.Err(); err != nil {
		t.Errorf("%v: %+v", err, r.Promises)
	}
	for _, name := range []string{report.PortCapacity, report.Progress} {
		if v := r.Promises[name]; v.Checked == 0 || v.Note == "" {
			t.Errorf("%s held on some hosts and was suspended on others, and its verdict is %+v", name, v)
		}
	}
}
