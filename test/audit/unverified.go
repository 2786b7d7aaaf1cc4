//go:build linux

package main

import (
	"slices"
	"strings"

	"github.com/shufflefair/shufflefair/client"
)

// These are parts of the reason of a coflow that ends unverified.
const (
	noWord = "the job has not said that its receivers have everything"
	doubt  = "cannot show that its connections were read to their ends"
)

// unverified judges the first answer which says that a coflow has ended so.
func (v *verdict) unverified(p string, k call) {
	seal, sealing := v.Seals[k.Name], v.firstAsked(k.Name, "seal")
	tookWord := slices.ContainsFunc(v.calls[k.Name], func(s call) bool { return s.Word && s.State == client.Active })
	hampered := func(a *attempt) bool { return v.hampered(a, k.To) }
	switch {
	case !seal.Tunnels:
		v.wrong(p, k.To, "%s has only streams, and is unverified (%s)", k.Name, k.Detail)
	case !strings.Contains(k.Detail, noWord):
		v.wrong(p, k.To, "%s is unverified, and does not say that the word is missing: %q", k.Name, k.Detail)
	case sealing >= k.To:
		v.wrong(p, k.To, "%s was unverified before it was sealed", k.Name)
	case seal.Received || tookWord:
		v.wrong(p, k.To, "%s is unverified (%s), though its job gave the receivers' word", k.Name, k.Detail)
	case strings.Contains(k.Detail, doubt) && !v.touched(k, v.ownHosts(k.Name)) && !slices.ContainsFunc(v.attempts[k.Name], hampered):
		v.fail(p, k.To, "%s has a doubt (%s), though no fault had touched its hosts", k.Name, k.Detail)
	}
	v.noKnownLoss(p, k)
	for _, a := range v.attempts[k.Name] {
		if taken := a.taken(); a.firstByte() <= sealing && k.To < taken && taken != never && v.away(a).overlap(a.Send.Started, k.To) == 0 {
			v.fail(p, k.To, "%v: its hosts were in contact, and its coflow was over %.3f s before its last byte was taken", a, s(taken-k.To))
		}
	}
}

// firstAsked is when the first call began whose operation starts with one of those given, or never.
func (v *verdict) firstAsked(name string, ops ...string) int64 {
	at := never
	for _, k := range v.calls[name] {
		if slices.ContainsFunc(ops, func(op string) bool { return strings.HasPrefix(k.Op, op) }) {
			at = min(at, k.From)
		}
	}
	return at
}

func (v *verdict) registered(name string) int64 { return v.firstAsked(name, "try", "register") }

func (v *verdict) ownHosts(name string) (hosts []int) {
	for _, a := range v.attempts[name] {
		hosts = append(hosts, a.Src, a.Dst)
	}
	return hosts
}

// touched says whether one of the hosts lost its agent, or had not yet recovered from that, between a coflow's
// registration and an answer about it.
func (v *verdict) touched(k call, hosts []int) bool {
	from := v.registered(k.Name)
	return slices.ContainsFunc(v.Faults, func(f *fault) bool {
		return !f.Paused && f.From <= k.To && slices.ContainsFunc(f.Agents, func(h int) bool {
			return slices.Contains(hosts, h) && from <= v.recovered(h, f)
		})
	})
}

// hampered says whether, by a time, a fault had broken a connection, or had kept its two agents from opening it.
func (v *verdict) hampered(a *attempt, by int64) bool {
	if a.neverOpened() {
		return v.hit(a.Send.Started, min(a.ended(), by), func(f *fault) bool { return a.ownAgents(f) || a.ownPath(f) })
	}
	return v.brokenBy(a, by) != never
}

// recovered is when a leader must have heard the agent that a host started after a fault.
func (v *verdict) recovered(host int, f *fault) int64 {
	back := f.To
	if i := slices.IndexFunc(v.Returns[host], func(at int64) bool { return at > f.From }); i >= 0 && len(f.Workers) > 0 {
		back = max(back, v.Returns[host][i])
	}
	for _, gap := range v.hostAway(host) {
		if gap.from <= back && back <= gap.to {
			return gap.to
		}
	}
	return back
}

// ending is the first answer which says that a coflow has ended, if there is one.
func (v *verdict) ending(name string) (call, bool) {
	for _, k := range v.calls[name] {
		if k.State.Ended() {
			return k, true
		}
	}
	return call{}, false
}

// finished says whether a coflow in this state has run its course, so that its count should have all its flows.
func finished(state client.State) bool { return state == client.Complete || state == client.Unverified }
