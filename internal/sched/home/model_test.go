package home

import (
	"maps"
	"slices"
	"testing"
)

// This is a model of the protocol, apart from its code. It tries every interleaving of a home that holds one slot and three
// IDs, and a leader that also admits coflows by itself, under a limit of two. Any message may be late for ever, and
// a ticket may be redeemed any number of times, by its home, by its job, or by a leader that adopts it.

const (
	modelIDs   = 3
	modelLimit = 2
)

// A shortcut leaves out one rule of the protocol.
type shortcut uint8

const (
	noShortcut        shortcut = iota
	ignoresRecall              // A slot is used again after any commit.
	keepsOnDisk                // A home that restarts takes its quota from a disk, which may be old.
	fencesEarly                // The leader does not wait for the quota's lifetime to end.
	releasesEarly              // The home gives a quota back while tickets of it are unredeemed.
	forgetsUsedIDs             // The registry does not remember the IDs of the coflows that it has forgotten.
	forgetsSlots               // A home that resumes its quota does not count its predecessor's tickets.
	heirReleasesEarly          // It releases that quota although a ticket may be unredeemed.
	heirReleasesInUse          // It releases it while it, or the host's memory, can still admit.
)

type modelTicket struct {
	signed, delivered, answered bool // at the home
	redeemed, active, kept      bool // in the log
	recalls                     bool // the answer to its redemption does
}

type modelState struct {
	tickets       [modelIDs]modelTicket
	next          int  // the home's
	admits, alive bool // A dead home admits if its host's memory has the quota.
	resumed       bool
	open          bool // the quota, in the log
	ordinary      int  // active coflows that the leader has admitted
	broken        string
}

func (s modelState) count(is func(modelTicket) bool) (n int) {
	for _, t := range s.tickets {
		if is(t) {
			n++
		}
	}
	return n
}

// held is what the registry counts against the limit.
func (s modelState) held() int {
	n := s.ordinary + s.count(func(t modelTicket) bool { return t.active })
	if s.open {
		n++
	}
	return n
}

func (s modelState) running() int {
	return s.ordinary + s.count(func(t modelTicket) bool { return t.signed && !t.delivered && (t.active || !t.redeemed && s.open) })
}

func (s modelState) successors(cut shortcut) (all []modelState) {
	step := func(possible bool, change func(*modelState)) {
		if next := s; possible {
			change(&next)
			if next.running() > modelLimit {
				next.broken = "over the limit"
			}
			all = append(all, next)
		}
	}
	slotIsFree := s.count(func(t modelTicket) bool { return t.signed && !t.answered && !t.delivered }) == 0
	step(s.alive && s.admits && slotIsFree && s.next < modelIDs, func(n *modelState) {
		if n.tickets[n.next].signed {
			n.broken = "one ID for two coflows"
		} else if !n.open {
			n.broken = "a ticket from a fenced quota"
		}
		n.tickets[n.next].signed = true
		n.next++
	})
	step(s.admits, func(n *modelState) { n.admits = false }) // Its lifetime ends, or its host reboots.
	step(s.alive, func(n *modelState) { n.alive = false })
	step(!s.alive, func(n *modelState) {
		n.alive, n.resumed = true, true
		for i, t := range n.tickets {
			n.tickets[i].answered = t.answered || t.signed && cut == forgetsSlots
		}
	})
	step(!s.alive && s.open && cut == keepsOnDisk, func(n *modelState) { n.alive, n.admits, n.next = true, true, 0 })
	step(!s.admits || cut == fencesEarly, func(n *modelState) { n.open = false })
	settled := s.count(func(t modelTicket) bool { return t.signed && !t.answered }) == 0
	release := func(n *modelState) {
		n.open = false
		if n.count(func(t modelTicket) bool { return t.signed && !t.redeemed }) > 0 {
			n.broken = "a ticket is void with no fault"
		}
	}
	step(s.alive && !s.resumed && s.open && !s.admits && (settled || cut == releasesEarly), release)
	handedOver := s.count(func(t modelTicket) bool { return t.signed && !t.redeemed }) == 0
	mayRelease := s.alive && s.resumed && (cut == noShortcut || cut >= heirReleasesEarly) // The other shortcuts fail without it, in fewer states.
	step(mayRelease && (!s.admits || cut == heirReleasesInUse) && (handedOver || cut == heirReleasesEarly), release)
	step(s.held() < modelLimit, func(n *modelState) { n.ordinary++ })
	step(s.ordinary > 0, func(n *modelState) { n.ordinary-- })
	for i, t := range s.tickets {
		step(t.signed, func(n *modelState) { n.tickets[i].delivered = true })
		step(t.signed && s.open && (!t.redeemed || !t.kept && cut == forgetsUsedIDs), func(n *modelState) {
			if t.redeemed {
				n.broken = "an ended coflow returns"
			}
			n.tickets[i].redeemed, n.tickets[i].active, n.tickets[i].kept = true, true, true
			n.tickets[i].recalls = n.held() > modelLimit
		})
		step(t.redeemed && s.alive && !s.resumed, func(n *modelState) {
			n.tickets[i].answered = true
			n.admits = n.admits && (!t.recalls || cut == ignoresRecall)
		})
		step(t.active, func(n *modelState) { n.tickets[i].active = false })
		step(!t.active, func(n *modelState) { n.tickets[i].kept = false })
	}
	return all
}

func TestTheProtocolHoldsAndNeedsEachOfItsRules(t *testing.T) {
	for cut, want := range [][]string{
		noShortcut:        nil,
		ignoresRecall:     {"over the limit"},
		keepsOnDisk:       {"one ID for two coflows"},
		fencesEarly:       {"a ticket from a fenced quota"},
		releasesEarly:     {"a ticket is void with no fault"},
		forgetsUsedIDs:    {"an ended coflow returns", "over the limit"},
		forgetsSlots:      {"over the limit"},
		heirReleasesEarly: {"a ticket is void with no fault"},
		heirReleasesInUse: {"a ticket from a fenced quota"},
	} {
		start := modelState{admits: true, alive: true, open: true}
		seen, breaches := map[modelState]bool{start: true}, map[string]bool{}
		stopsAtBreach := shortcut(cut) >= heirReleasesEarly
		for queue := []modelState{start}; len(queue) > 0 && !(stopsAtBreach && len(breaches) > 0); queue = queue[1:] {
			for _, next := range queue[0].successors(shortcut(cut)) {
				if next.broken != "" {
					breaches[next.broken] = true
				} else if !seen[next] {
					seen[next] = true
					queue = append(queue, next)
				}
			}
		}
		got := slices.Sorted(maps.Keys(breaches))
		t.Logf("shortcut %d: %d states, breaches %q", cut, len(seen), got)
		if !slices.Equal(got, want) {
			t.Errorf("shortcut %d: want the breaches %q", cut, want)
		}
	}
}
