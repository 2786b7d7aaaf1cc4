package audit

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
)

// An answer may withhold a count only while a host that may hold its bytes is unheard. A leader cannot tell which hosts a
// job has used, so that is any host. The record does not say whom a leader has heard, so this file works out when it
// must have heard all.

// hearWithin is how long a leader that runs may take to hear a host that runs, and to trust what it says.
const hearWithin = 3 * time.Second

// findUnheard returns when a leader may not have heard every host.
func (m *merge) findUnheard(calls []record.Call) spans {
	// A change among the coordinators may start a term. That has begun once a call from after the change is answered.
	newTerm := func(from coflow.Time) span {
		led := coflow.Never - hearWithin
		for _, c := range calls {
			if c.Result == record.Answered && c.Op != record.Register && c.Start-m.run.Start > from+recovery {
				led = min(led, c.End-m.run.Start)
			}
		}
		return span{from, led + hearWithin}
	}
	all := []span{{always, hearWithin}}
	for _, f := range m.faults {
		switch f.Effect {
		case record.LeaderLost, record.Coordinators:
			for _, term := range []span{newTerm(f.Start), newTerm(f.End)} {
				all = append(all, span{term.from, min(term.to, f.End+noticeWithin)})
			}
		case record.LeaderIsolated, record.AgentCut, record.AgentPaused:
			all = append(all, span{f.Start, f.End + hearWithin})
		case record.AgentKilled:
			back := f.End
			for _, h := range f.Hosts {
				back = max(back, m.nextStart(h, f))
			}
			all = append(all, span{f.Start, back + hearWithin})
		}
	}
	for _, x := range m.stalls.ofAnyMachine() {
		all = append(all, span{x.from, x.to + hearWithin})
	}
	return union(all)
}

// nextStart returns when a host's first agent after a fault has started, or the fault's end if the record shows no later start.
func (m *merge) nextStart(host coflow.Host, fault record.Fault) coflow.Time {
	if int(host) >= len(m.digests) || m.digests[host] == nil {
		return fault.End
	}
	starts := m.digests[host].starts
	if i, _ := slices.BinarySearch(starts, fault.Start+1); i < len(starts) {
		return max(starts[i], fault.End)
	}
	return fault.End
}

// checkWithheld finds a count that was withheld while the leader must have heard every host.
func (m *merge) checkWithheld(s *coflowRecord, t *tally) {
	for _, c := range s.calls {
		if !c.Withheld || c.Result != record.Answered {
			continue
		}
		t.checked++
		if !m.unheard.overlaps(span{c.Start, c.End + 1}.grow(m.clockError)) {
			t.breach(c.End, "the count of coflow %d was withheld, though the leader had had %v to hear every host", s.id, hearWithin)
			return
		}
	}
}
