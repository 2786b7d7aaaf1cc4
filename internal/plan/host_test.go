package plan

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

func plannerOfTwoHosts() *Planner {
	p := New(0, Config{StateOf: func(coflow.ID) coflow.State { return coflow.Complete }})
	p.Configure(0, Cluster{Settings: coflow.DefaultSettings(), Hosts: map[coflow.Host]coflow.Rate{0: 1e9, 1: 1e9}})
	return p
}

// Uses are recycled, and places repeat what they say. Both must agree with a plain map whatever comes and goes.
func TestLeasesNameExactlyTheOpenCoflows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const coflows = 3 * usesPerBlock
		p, ended := plannerOfTwoHosts(), map[coflow.ID]bool{}
		for id := range coflow.ID(coflows) {
			p.Admit(0, Admission{Ticket: coflow.Ticket{Coflow: id + 1, Weight: 1}})
		}
		anyCoflow := rapid.Map(rapid.IntRange(1, coflows), func(i int) coflow.ID { return coflow.ID(i) })
		reports := [2]wire.Report{{Host: 0}, {Host: 1}}
		open := [2]map[coflow.ID]bool{{}, {}}
		for step := range rapid.IntRange(1, 60).Draw(t, "steps") {
			now, h := time.Duration(step)*Period, rapid.IntRange(0, 1).Draw(t, "host")
			r := &reports[h]
			switch rapid.IntRange(0, 9).Draw(t, "event") {
			case 0:
				r.Incarnation++
				clear(open[h])
			case 1, 2, 3:
				id := anyCoflow.Draw(t, "ends")
				p.End(id, coflow.Cancelled)
				ended[id] = true
			}
			r.Seq, r.Uses = r.Seq+1, nil
			for _, id := range rapid.SliceOfDistinct(anyCoflow, rapid.ID).Draw(t, "told") {
				flows := rapid.Uint32Max(2).Draw(t, "flows")
				r.Uses, open[h][id] = append(r.Uses, wire.Use{Coflow: id, Ports: [2]wire.PortUse{{Open: flows}}}), flows > 0
			}
			maps.DeleteFunc(open[h], func(id coflow.ID, isOpen bool) bool { return !isOpen || ended[id] })
			p.Report(now, r)
			var named []coflow.ID
			p.Plan(now, func(l *wire.Lease) {
				for _, terms := range l.Coflows {
					if l.Host == r.Host {
						named = append(named, terms.Coflow)
					}
				}
			})
			if want := slices.Sorted(maps.Keys(open[h])); !slices.Equal(named, want) {
				t.Fatalf("the lease names %v, want %v", named, want)
			}
		}
	})
}

func TestAnAnswerIsPromptAndOtherNewsWaits(t *testing.T) {
	for _, c := range []struct{ gap, answered, told time.Duration }{
		{0, Period, leaseGap},
		{100 * time.Millisecond, longestPromptGap, 200 * time.Millisecond},
	} {
		p := plannerOfTwoHosts()
		p.SetReportGap(c.gap)
		p.Admit(0, Admission{Ticket: coflow.Ticket{Coflow: 1, Weight: 1}})
		report := func(h coflow.Host, seq uint64, bytes coflow.Bytes) {
			port := wire.PortUse{Bytes: bytes, Open: 1, Backlogged: 1}
			p.Report(0, &wire.Report{Host: h, Seq: seq, Uses: []wire.Use{{Coflow: 1, Ports: [2]wire.PortUse{port}}}})
		}
		report(0, 1, 0)
		report(1, 1, 0)
		p.Plan(0, func(*wire.Lease) {})
		report(0, 2, 100*coflow.MB) // which demotes the coflow on both hosts
		var demotedAt [2]coflow.Time
		for now := Period; now < time.Second; now += Period {
			p.Plan(now, func(l *wire.Lease) {
				if l.Coflows[0].Queue > 0 && demotedAt[l.Host] == 0 {
					demotedAt[l.Host] = now
				}
			})
		}
		if want := [2]coflow.Time{c.answered, c.told}; demotedAt != want {
			t.Errorf("with a gap of %v the hosts heard at %v, want %v", c.gap, demotedAt, want)
		}
	}
}
