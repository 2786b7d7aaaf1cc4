package registry

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/sched/verdict"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

// Several callers may share a coflow's name. Each registers the hosts at which it may open connections, and seals in its
// turn. The first seal closes the coflow. Each speaks only for its own caller's hosts.

// A soleCaller is an entrance that only one caller has registered, so that its word covers all connections there.
type soleCaller struct {
	host   coflow.Host
	caller uint64
}

// anyone stands for a registration that names no entrance. Its ticket may be used on any host, so it replaces all sole callers.
var anyone = soleCaller{}

// adoptedCaller stands for the caller of an adopted ticket, until the redemption tells who that is.
const adoptedCaller = math.MaxUint64 - 1

// agentCaller stands for an agent that has added its own host, because a program showed it a ticket with no entrance.
const agentCaller = math.MaxUint64 - 2

// guestCaller stands for an agent that has added its own host to other entrances. Any of their callers may have sent it the ticket.
const guestCaller = math.MaxUint64 - 3

// describeEntrances follows each change of an unfinished coflow's entrances.
func (c *record) describeEntrances() {
	c.HasEntrance = len(c.entrances) > 0 && !slices.ContainsFunc(c.live.soleCallers, func(s soleCaller) bool { return s.caller == agentCaller })
	c.listed, c.anyEntrance = coflow.ListEntrances(c.entrances...), has(c.entrances, coflow.AnyHost)
	asked := c.live.seal.Hosts
	c.anyEntrance = c.anyEntrance && !c.assumesAnyHost() && (len(asked) == 0 || has(asked, coflow.AnyHost))
}

// assumedEntrance says that an adopted ticket may work on any host. No ticket of the leader's relies on that.
var assumedEntrance = soleCaller{coflow.AnyHost, adoptedCaller}

func (c *record) assumesAnyHost() bool { return slices.Contains(c.live.soleCallers, assumedEntrance) }

// dropAssumedEntrance follows a redemption which shows that the ticket does not. It makes each list anew.
func (c *record) dropAssumedEntrance() {
	i := slices.Index(c.live.soleCallers, assumedEntrance)
	if i < 0 {
		return
	}
	c.live.soleCallers = slices.Delete(slices.Clone(c.live.soleCallers), i, i+1)
	if anyHost := []coflow.Host{coflow.AnyHost}; c.Sealed { // Its digest covers the entrances.
		c.live.seal.Hosts = without(c.live.seal.Hosts, anyHost)
	} else {
		c.entrances = without(c.entrances, anyHost)
	}
}

// firstWithEntrances is the oldest protocol in which a seal of flows takes in its coflow's entrances.
const firstWithEntrances compat.Protocol = 12

// withEntrances leaves a seal of flows as it is only if it is, or repeats, one that an earlier build has stored without them.
func (c *record) withEntrances(s Seal) Seal {
	switch {
	case s.flowsAlone:
	case !s.Seal.Tunnels && !c.HasEntrance && len(c.entrances) > 0: // It resets their connections, and they must say how those have ended.
		s.Seal.Hosts = c.entrances
	case s.Seal.Tunnels || c.Tunnels || !c.Sealed:
		s.Seal = verdict.WithEntrances(s.Seal, c.entrances)
	}
	return s
}

// identifyCaller replaces adoptedCaller in a new list, since snapshots share the old one.
func (l *liveState) identifyCaller(caller uint64) {
	var sole []soleCaller
	for _, s := range l.soleCallers {
		if s.caller != adoptedCaller {
			sole = append(sole, s)
		} else if caller != 0 {
			sole = append(sole, soleCaller{s.host, caller})
		}
	}
	l.soleCallers = sole
}

// sealAfter returns what an unfinished coflow's seal will be once s has been applied.
func (c *record) sealAfter(s Seal) coflow.Seal {
	next := c.live.seal
	if c.Sealed {
		next.Strict = without(next.Strict, s.Seal.Hosts)
	} else {
		next = c.withEntrances(s).Seal
		next.Received, next.Vouched = false, nil
	}
	next.Strict = c.withoutGuests(next.Strict)
	switch {
	case !s.Seal.Received:
	case s.Caller == 0:
		next.Received = true
	default:
		var own []coflow.Host
		for _, sole := range c.live.soleCallers {
			if sole.caller == s.Caller || sole.caller == adoptedCaller && len(without(c.entrances, []coflow.Host{coflow.AnyHost})) == 1 {
				own = append(own, sole.host)
			}
		}
		next.Vouched = union(next.Vouched, own)
	}
	return next
}

// withoutGuests drops the hosts that have added themselves from a seal's strict ones, once no caller's host is among those.
func (c *record) withoutGuests(strict []coflow.Host) []coflow.Host {
	var guests []coflow.Host
	for _, sole := range c.live.soleCallers {
		if sole.caller == guestCaller {
			guests = append(guests, sole.host)
		}
	}
	if rest := without(strict, guests); len(rest) == 0 || rest[0] == coflow.AnyHost {
		return rest
	}
	return strict
}

// SpeaksForMore reports whether a seal that CheckSeal takes for a retry accepts losses on further hosts, or vouches for them.
func (r *Registry) SpeaksForMore(s Seal) bool {
	c := r.live[s.Coflow]
	if c == nil {
		return false
	}
	was, next := c.live.seal, c.sealAfter(s)
	return len(next.Strict) < len(was.Strict) || len(next.Vouched) > len(was.Vouched) || next.Received != was.Received
}

// AddsEntrance reports whether reg brings a new host to an unfinished coflow, or a second caller to one of its hosts.
// Its caller must not have the ticket before that is durable.
func (r *Registry) AddsEntrance(reg Register) bool {
	a := r.tenants[reg.Tenant]
	if a == nil {
		return false
	}
	c := a.unfinished[reg.Name]
	return c != nil && (c.lacksEntrance(reg) || len(c.sharedWith(reg)) > 0 || c.opensToAnyone(reg))
}

// WithAnyEntrance adds coflow.AnyHost to a registration's entrances, if it asks for that and the protocol allows it.
func (s *Setup) WithAnyEntrance(entrances []coflow.Host, asked bool) []coflow.Host {
	if asked && len(entrances) > 0 && s.Protocol() >= compat.Committed {
		return append(entrances, coflow.AnyHost)
	}
	return entrances
}

// recordOlderTickets follows the upgrade to compat.Committed. Until then, the log did not have all that a ticket could begin.
func (r *Registry) recordOlderTickets() {
	for _, c := range r.live {
		c.live.olderTickets = c.State == coflow.Active
	}
}

// CheckUnsealed refuses a coflow that is sealed or has ended.
func (r *Registry) CheckUnsealed(by Caller, id coflow.ID) error {
	c, err := r.find(by, id)
	switch {
	case err != nil:
		return err
	case c.State.Ended():
		return fmt.Errorf("%w: coflow %d is %v", ErrConflict, id, c.State)
	case c.Sealed:
		return fmt.Errorf("%w: coflow %d is sealed", ErrConflict, id)
	}
	return nil
}

// AddEntrance returns the command that makes a host an entrance of a coflow, or nil if it is one or the seal covers it.
func (r *Registry) AddEntrance(by Caller, id coflow.ID, host coflow.Host) (Command, error) {
	c, err := r.find(by, id)
	switch {
	case err != nil || has(c.entrances, host):
		return nil, err
	case !c.State.Ended() && c.Tunnels && (len(c.live.seal.Hosts) == 0 || has(c.live.seal.Hosts, host)):
		return nil, nil
	case c.State.Ended() || c.Sealed:
		return nil, r.CheckUnsealed(by, id)
	}
	again := Register{Tenant: c.Tenant, Name: c.Name, ID: id, Entrances: []coflow.Host{host}}
	if !c.HasEntrance {
		again.Caller = agentCaller
	} else if r.setup.Protocol() >= compat.Committed {
		again.Caller = guestCaller
	}
	if err := r.RoomForHosts(again); err != nil {
		return nil, err
	}
	return again, nil
}

// opensToAnyone reports whether reg makes this a coflow that has been registered both with entrances and without.
func (c *record) opensToAnyone(reg Register) bool {
	return reg.Caller != agentCaller && (len(reg.Entrances) > 0) != c.HasEntrance && !slices.Contains(c.live.soleCallers, anyone)
}

// registerAgain follows AddsEntrance.
func (c *record) registerAgain(reg Register) {
	if c.opensToAnyone(reg) {
		c.live.soleCallers, c.live.seal.Vouched = []soleCaller{anyone}, nil
	}
	c.addEntrances(reg)
}

func (c *record) lacksEntrance(reg Register) bool {
	return len(without(reg.Entrances, c.entrances)) > 0
}

// sharedWith returns the sorted hosts at which reg is the second caller.
func (c *record) sharedWith(reg Register) (shared []coflow.Host) {
	hosts := union(reg.Entrances, nil)
	for _, sole := range c.live.soleCallers {
		if sole != anyone && has(hosts, sole.host) && sole.caller != reg.Caller {
			shared = append(shared, sole.host)
		}
	}
	return shared
}

// addEntrances makes each list anew, since snapshots share them.
func (c *record) addEntrances(reg Register) {
	l, shared := c.live, c.sharedWith(reg)
	l.seal.Vouched = without(l.seal.Vouched, shared)
	var sole []soleCaller
	for _, s := range l.soleCallers {
		if !has(shared, s.host) {
			sole = append(sole, s)
		}
	}
	if reg.Caller != 0 && !slices.Contains(sole, anyone) {
		for _, h := range without(union(reg.Entrances, nil), c.entrances) {
			sole = append(sole, soleCaller{h, reg.Caller})
		}
	}
	slices.SortFunc(sole, func(a, b soleCaller) int { return cmp.Compare(a.host, b.host) })
	l.soleCallers = sole
	c.entrances = union(c.entrances, reg.Entrances)
	c.describeEntrances()
}

func has(sorted []coflow.Host, h coflow.Host) bool {
	_, found := slices.BinarySearch(sorted, h)
	return found
}

// without returns a new slice, or nil if that would be empty.
func without(all, sorted []coflow.Host) (rest []coflow.Host) {
	for _, h := range all {
		if !has(sorted, h) {
			rest = append(rest, h)
		}
	}
	return rest
}

// union returns a new, sorted slice.
func union(a, b []coflow.Host) []coflow.Host {
	all := slices.Concat(a, b)
	slices.Sort(all)
	if distinct := slices.Compact(all); len(distinct) < len(all) {
		return slices.Clone(distinct) // The repeats must not keep their memory.
	}
	return all
}

func encodeSoleCaller(s soleCaller) *storev1.SoleCaller {
	return &storev1.SoleCaller{Host: uint32(s.host), Caller: s.caller}
}

func decodeSoleCaller(s *storev1.SoleCaller) soleCaller {
	return soleCaller{coflow.Host(s.Host), s.Caller}
}
