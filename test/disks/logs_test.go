//go:build linux

package disks

import (
	"errors"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

// stuckLog gives one node a pipe for its log, as journald and container runtimes do. After stick, nobody reads the pipe and it is full.
func (s *site) stuckLog(node string) (stick func()) {
	r, w, err := os.Pipe()
	s.must(err)
	s.Cleanup(func() { _, _ = r.Close(), w.Close() })
	s.adjust = func(name string, cmd *exec.Cmd) {
		if name == node {
			cmd.Stdout, cmd.Stderr = w, w
		}
	}
	return func() {
		go func() {
			for range 1 << 20 {
				if _, err := w.Write([]byte{'\n'}); err != nil {
					return
				}
			}
		}()
		time.Sleep(time.Second)
	}
}

func TestOneStuckLogHarmsNobody(t *testing.T) {
	for _, kind := range []string{"nobody", "follower", "leader", "agent"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 3, 2)
			victim := "c1"
			if kind == "agent" {
				victim = "h1"
			}
			stick := s.stuckLog(victim)
			s.start("c0", "c1", "c2", "h0", "h1")
			s.awaitHealth(3)
			s.run("member", "lead", map[bool]string{false: "c0", true: "c1"}[kind == "leader"])
			time.Sleep(time.Second)
			s.awaitReady("h0", "h1")
			if kind != "nobody" {
				stick()
			}
			if kind == "leader" {
				_, _ = s.try("tenant", "set", "ml", "--weight", "2", "--timeout", "2s")
			} else {
				_, _ = s.try("member", "lead", "c1", "--timeout", "2s")
			}
			time.Sleep(4 * time.Second)
			c, ctx := s.connect("ads"), s.within(15*time.Second)
			idle, err := c.Register(ctx, client.Registration{IdleTimeout: 3 * time.Second})
			s.must(err)
			cf, err := c.Register(ctx, client.Registration{})
			if err == nil {
				err = s.transfer(ctx, c, cf, "text")
			}
			if err == nil {
				_, err = c.SealAndWait(ctx, cf.ID, client.FirstFlows(1))
			}
			var ready []string
			for _, name := range append(slices.Clone(s.members), "h0", "h1") {
				ready = append(ready, name+": "+s.ready(name))
			}
			list, _ := s.try("member", "list", "--timeout", "3s")
			passed, findings := s.doctor()
			t.Logf("%q\n%s\ndoctor passes: %v %s", ready, list, passed, findings)
			if err != nil {
				t.Errorf("no shuffle completes: %v", err)
			}
			if _, err := c.Wait(s.within(15*time.Second), idle.ID); !errors.As(err, new(*client.EndedError)) {
				t.Errorf("a coflow with an idle time-out of 3 s has not ended: %v", err)
			}
			for _, host := range []string{"h0", "h1"} {
				if said := s.ready(host); said != "ready" {
					t.Errorf("%s: %s", host, said)
				}
			}
			if out, err := s.try("tenant", "set", "ads", "--weight", "3", "--timeout", "3s"); err != nil {
				t.Errorf("tenant set: %s", out)
			}
		})
	}
}

// D20. The reader of the logs dies, as when journald or a container's runtime is restarted.
func TestALogWhoseReaderIsGoneStopsNoDaemon(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	r, w, err := os.Pipe()
	s.must(err)
	defer w.Close()
	s.adjust = func(_ string, cmd *exec.Cmd) { cmd.Stdout, cmd.Stderr = w, w }
	s.must(r.Close())
	s.start("c0", "h0", "h1")
	c, ctx := s.connect("ads"), s.within(30*time.Second)
	cf, err := c.Register(ctx, client.Registration{})
	s.must(err)
	s.awaitReady("h0", "h1")
	s.must(s.transfer(ctx, c, cf, "text"))
}
