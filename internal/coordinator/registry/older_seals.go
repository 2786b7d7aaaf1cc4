package registry

// Up to protocol 13, hosts proved a coflow's connections, and a seal never ended a coflow. This file reads the registrations and
// seals of that time. Each coflow keeps the state, the flags and the seal's digest that it had, so that a repeated seal still matches.
//
// Those logs do not have every caller. So an older coflow has one: the only caller, if the log shows that there was no other, and
// otherwise the one with no number, whose word is the whole job's. It has none until it has an entrance or a seal.
// A snapshot must give the same caller as the entries before it would, or members would differ.

import (
	"math"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

const (
	// firstWithEntrances is the oldest protocol in which a seal of flows takes in its coflow's connections.
	firstWithEntrances compat.Protocol = 12
	// firstWithAnyHost is the oldest in which anyHost, among a coflow's entrances, stood for all hosts.
	firstWithAnyHost compat.Protocol = 13
	// firstWithWord is the oldest in which only the job's word completes connections.
	firstWithWord compat.Protocol = 14
	// firstWithCheckedWord is the oldest in which the word does not complete streams by itself.
	firstWithCheckedWord compat.Protocol = 15

	anyHost = coflow.MaxHost + 1
	// agentCaller was an agent that had added its own host to a coflow with no entrance.
	agentCaller = math.MaxUint64 - 2
	// unlistedCallers stands for all who registered an older coflow with no entrance. Only a seal with no number speaks for them.
	unlistedCallers = agentCaller
)

// orUnlisted must come before any caller is added, or that one would pass for the only one.
func (all callers) orUnlisted() callers {
	if len(all) == 0 {
		return callers{{id: unlistedCallers}}
	}
	return all
}

func (r *Registry) hasOlderEndings() bool { return r.setup.Protocol() < firstWithWord }

// adoptedEntrances are those of an adopted ticket that opens connections.
func (r *Registry) adoptedEntrances(home coflow.Host) []coflow.Host {
	if r.setup.Protocol() == firstWithAnyHost {
		return []coflow.Host{home, anyHost}
	}
	return []coflow.Host{home}
}

func (c *record) olderCaller() (only caller) {
	if len(c.live.callers) > 0 {
		only = c.live.callers[0]
	}
	return only
}

func (c *record) addOlderCaller(reg Register) {
	if len(reg.Entrances) == 0 && !c.HasEntrance {
		return
	}
	only := c.olderCaller()
	switch {
	case reg.Caller == agentCaller && !c.HasEntrance:
		only.id = agentCaller
	case reg.Caller != only.id || len(reg.Entrances) == 0:
		only.id = 0
	}
	c.entrances, c.HasEntrance, c.live.callers = union(c.entrances, reg.Entrances), only.id != agentCaller, callers{only}
}

// olderSeal adds the coflow's entrances to the hosts that a seal names.
func (c *record) olderSeal(s Seal) Seal {
	switch {
	case s.flowsAlone || len(c.entrances) == 0:
	case !s.Seal.Tunnels && c.HasEntrance && (c.Tunnels || !c.Sealed):
		s.Seal.Tunnels, s.hosts = true, c.entrances
	case len(s.hosts) > 0:
		s.hosts = union(s.hosts, c.entrances)
	}
	return s
}

// takeOlderSeal keeps a word only if it is the whole job's. One caller's was for its own hosts alone.
func (c *record) takeOlderSeal(s Seal) {
	s = c.olderSeal(s)
	if !c.Sealed {
		c.live.seal = s.Seal
		c.fixSeal(s)
	}
	only := c.olderCaller()
	only.sealed, only.acceptBroken, only.received = true, s.Seal.AcceptBroken, only.received || s.Seal.Received && s.Caller == 0
	c.takeWords(callers{only})
}

// readOlderCallers is for an unfinished coflow whose snapshot lists no callers.
func (c *record) readOlderCallers(sole []*storev1.SoleCaller) {
	if len(c.entrances) == 0 && !c.Sealed {
		return
	}
	only := caller{sealed: c.Sealed, acceptBroken: c.live.seal.AcceptBroken, received: c.live.seal.Received}
	sole = slices.DeleteFunc(sole, func(s *storev1.SoleCaller) bool { return coflow.Host(s.Host) == anyHost })
	if len(sole) > 0 && len(sole) == len(without(c.entrances, []coflow.Host{anyHost})) &&
		!slices.ContainsFunc(sole, func(s *storev1.SoleCaller) bool { return s.Caller != sole[0].Caller }) {
		only.id = sole[0].Caller
	}
	c.live.callers = callers{only}
}
