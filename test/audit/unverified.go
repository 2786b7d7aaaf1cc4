//go:build linux

package main

import (
	"slices"
	"strings"

	"github.com/shufflefair/shufflefair/client"
)

// unverified judges the first answer which says that a coflow has ended so.
func (v *verdict) unverified(p string, k call) {
	seal, ofConnections := v.Seals[k.Name]
	switch {
	case !ofConnections:
		v.fail(p, k.To, "%s has only streams, and is unverified (%s)", k.Name, k.Detail)
	case k.Detail == "":
		v.fail(p, k.To, "%s is unverified, and gives no reason", k.Name)
	case v.firstAsked(k.Name, "seal") >= k.To:
		v.fail(p, k.To, "%s was unverified before it was sealed", k.Name)
	case seal.Received:
		v.fail(p, k.To, "%s is unverified (%s), though its job gave the receivers' word", k.Name, k.Detail)
	case v.touched(k, v.ownHosts(k.Name)), slices.ContainsFunc(v.attempts[k.Name], func(a *attempt) bool { return v.hampered(a, k.To) }):
	case len(seal.Hosts) == 0 && v.touched(k, v.Plan.everyHost()):
		v.allow("connections-unnamed", p, k.To, "%s is unverified (%s), though only other machines had a fault", k.Name, k.Detail)
	default:
		v.fail(p, k.To, "%s is unverified (%s), though no fault had touched its hosts", k.Name, k.Detail)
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
