package audit

import (
	"cmp"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
)

// recovery is how long after a fault its excuse lasts.
const recovery = time.Second

// takeFaults brings the faults and the stalls onto the run's clock.
func (m *merge) takeFaults(history *record.History) {
	var trouble []span
	for _, f := range history.Faults {
		f.Start -= m.run.Start
		if f.End < coflow.Never {
			f.End -= m.run.Start
		}
		f.End = min(f.End, coflow.Never)
		m.faults = append(m.faults, f)
		// A host that is gone for good is what time-outs are for.
		if f.End < coflow.Never || f.Effect == record.LeaderLost || f.Effect == record.Coordinators {
			trouble = append(trouble, span{f.Start, f.End})
		}
	}
	slices.SortStableFunc(m.faults, func(a, b record.Fault) int { return cmp.Compare(a.Start, b.Start) })
	m.stalls = newStalls()
	m.everyStall = newStalls()
	for _, s := range history.Stalls {
		x := span{s.Start - m.run.Start, s.End - m.run.Start}
		m.everyStall.add(s, x)
		if x.to-x.from > record.StallThreshold {
			m.stalls.add(s, x.grow(m.clockError))
			if s.Peer == nil {
				trouble = append(trouble, x)
			}
		}
	}
	m.trouble = union(trouble)
}

// under returns when a flow was under faults with one of the effects, or recovering from them.
func (m *merge) under(f *flow, effects ...record.Effect) spans {
	var s spans
	for i := range m.faults {
		if fault := &m.faults[i]; slices.Contains(effects, fault.Effect) && touches(fault, f) {
			s.push(span{fault.Start, fault.End + recovery}.grow(m.clockError))
		}
	}
	return s
}

// touches reports whether a fault strikes either host of a flow, or the path between them.
func touches(fault *record.Fault, f *flow) bool {
	return among(fault.Hosts, f.src) && among(fault.Peers, f.dst) || among(fault.Hosts, f.dst) && among(fault.Peers, f.src)
}

// among reports whether a host is in a fault's list, where an empty list stands for all hosts.
func among(hosts []coflow.Host, h coflow.Host) bool {
	return len(hosts) == 0 || slices.Contains(hosts, h)
}

// stalls are what the probes saw, by where.
type stalls struct {
	everywhere []span
	hosts      map[coflow.Host][]span
	paths      map[[2]coflow.Host][]span
}

func newStalls() stalls {
	return stalls{hosts: map[coflow.Host][]span{}, paths: map[[2]coflow.Host][]span{}}
}

// path is the same both ways, since data needs the one and its credit the other.
func path(a, b coflow.Host) [2]coflow.Host { return [2]coflow.Host{min(a, b), max(a, b)} }

func (s *stalls) add(where record.Stall, x span) {
	if len(where.Hosts) == 0 && where.Peer == nil {
		s.everywhere = append(s.everywhere, x)
	}
	for _, h := range where.Hosts {
		if where.Peer == nil {
			s.hosts[h] = append(s.hosts[h], x)
		} else {
			s.paths[path(h, *where.Peer)] = append(s.paths[path(h, *where.Peer)], x)
		}
	}
}

// of returns when the machine at either end of a flow stalled, and when the path between them did.
func (s *stalls) of(f *flow) (machine, between spans) {
	return union(slices.Concat(s.everywhere, s.hosts[f.src], s.hosts[f.dst])), union(slices.Clone(s.paths[path(f.src, f.dst)]))
}

func (s *stalls) ofAnyMachine() []span {
	all := slices.Clone(s.everywhere)
	for _, own := range s.hosts {
		all = append(all, own...)
	}
	return all
}

// goneAt returns when a host's agent stopped for good, or coflow.Never.
func (m *merge) goneAt(h coflow.Host) coflow.Time {
	for _, f := range m.faults {
		if f.End == coflow.Never && (f.Effect == record.AgentKilled || f.Effect == record.AgentPaused) && among(f.Hosts, h) {
			return f.Start
		}
	}
	return coflow.Never
}

// takenForDeadAt returns when the last of the agents that stopped for good must be taken for dead, or 0 if there is none.
func (m *merge) takenForDeadAt() (last coflow.Time) {
	for _, f := range m.faults {
		if f.End == coflow.Never && (f.Effect == record.AgentKilled || f.Effect == record.AgentPaused) {
			last = max(last, f.Start+cmp.Or(m.run.DeadAfter, time.Hour))
		}
	}
	return last
}

// outlasts reports whether every time-out had the chance to run out between from and to.
func (m *merge) outlasts(from, to coflow.Time) bool {
	return slices.ContainsFunc(spans{{from + m.clockError, to}}.minus(m.trouble), func(calm span) bool { return calm.to > calm.from+m.patience })
}

// observed returns when the host at either end of a flow did not enforce, or may have run another policy.
func (m *merge) observed(f *flow) spans {
	return union(slices.Concat(m.digests[f.src].observed, m.digests[f.dst].observed, m.otherPolicy[f.src], m.otherPolicy[f.dst]))
}

// observers counts the hosts that did not enforce for some part of the run.
func (m *merge) observers() (n int) {
	for _, d := range m.digests {
		if d != nil && d.observed.overlaps(span{0, m.length}) {
			n++
		}
	}
	return n
}
