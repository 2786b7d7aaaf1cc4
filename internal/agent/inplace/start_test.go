package inplace_test

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func (b *testbed) pins(host int) string {
	name := cluster.HostName(host)
	return must(config.Read(filepath.Join(b.Layout.Host(name), config.FileName))).InPlace.PinsOf(name)
}

// attachedPrograms returns the program of each of a host's pinned links.
func (b *testbed) attachedPrograms(host int) map[string]ebpf.ProgramID {
	programs := map[string]ebpf.ProgramID{}
	for _, entry := range must(os.ReadDir(b.pins(host))) {
		if name := entry.Name(); strings.HasPrefix(name, "link_") || strings.HasPrefix(name, "trace_") {
			pinned := must(link.LoadPinnedLink(filepath.Join(b.pins(host), name), nil))
			programs[name] = must(pinned.Info()).Program
			pinned.Close()
		}
	}
	return programs
}

// Loading them took over a second on crowded cores, in which the agent served nothing.
func TestARestartedAgentLoadsNoPrograms(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	p := b.claim(b.connect(0, 1), b.register())
	s := flood(p.client, p.server)
	before := b.attachedPrograms(0)
	restart := b.inject(fault.KillAgent, 0)
	began := time.Now()
	restart()
	t.Logf("the agent was back after %v", time.Since(began))
	if after := b.attachedPrograms(0); len(before) == 0 || !maps.Equal(before, after) {
		t.Errorf("the programs were %v, and are now %v", before, after)
	}
	b.await(2*coflow.MB, s)
	b.finish(s)
}

// An earlier release removes all pins but those of the programs, and an agent can die while it pins them.
func TestPinnedProgramsThatDoNotFitAreReplaced(t *testing.T) {
	movesLittle(t)
	for name, isRemoved := range map[string]func(pin string) bool{
		"no maps":           func(pin string) bool { return !strings.HasPrefix(pin, "program_") },
		"a program missing": func(pin string) bool { return strings.HasPrefix(pin, "program_inspect") },
		"no links":          func(pin string) bool { return strings.HasPrefix(pin, "link_") || strings.HasPrefix(pin, "trace_") },
	} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, cluster.Options{Hosts: 2})
			links := len(b.attachedPrograms(0))
			restart := b.inject(fault.KillAgent, 0)
			for _, entry := range must(os.ReadDir(b.pins(0))) {
				if isRemoved(entry.Name()) {
					b.check(os.Remove(filepath.Join(b.pins(0), entry.Name())))
				}
			}
			restart()
			b.inject(fault.KillAgent, 0)()
			if got := b.attachedPrograms(0); len(got) != links {
				t.Errorf("the links are %v, want %d", got, links)
			}
			p := b.claim(b.connect(0, 1), b.register())
			s := flood(p.client, p.server)
			b.await(coflow.MB, s)
			b.expectLoadsUnder(promised)
			b.finish(s)
		})
	}
}

// U17
func TestAFarAgentThatLoadsForTooLongSendsAClaimToATunnel(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, cluster.Options{Hosts: 2, SlowKernel: 15 * time.Second})
	restart := b.inject(fault.KillAgent, 1)
	b.forgetKernel(1)
	p, cf := b.connect(0, 1), b.register()
	restart()
	b.expectRefusal(b.caller(0).Claim(b.ctx, p.claimFor(cf)), tunnel.NotInPlace, "still loading")
}
