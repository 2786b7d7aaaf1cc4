package registry

// Several callers may share a coflow's name. Each has its own connections, and knows only its own receivers. So the job's word is
// given only once every caller has given it. For that the log must know them all: each one's registration is committed before it
// gets the ticket, and no new one is taken after the seal.
//
// A caller is known by the random number in its registration and its seal. All who give none count as one.
// Snapshots share the lists of callers and entrances, so each change makes them anew.

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

// A caller is one who has registered a coflow, with all that its seals have said.
type caller struct {
	id                             uint64
	sealed, acceptBroken, received bool
}

// adoptedCaller stands for the holder of an adopted ticket, until its redemption or its seal tells who that is.
const adoptedCaller = math.MaxUint64 - 1

// callers are sorted by id.
type callers []caller

func (all callers) find(id uint64) (int, bool) {
	return slices.BinarySearchFunc(all, id, func(c caller, id uint64) int { return cmp.Compare(c.id, id) })
}

func (all callers) has(id uint64) bool {
	_, found := all.find(id)
	return found
}

// with adds a caller, or replaces the one that has its id.
func (all callers) with(c caller) callers {
	i, found := all.find(c.id)
	if found {
		return slices.Concat(all[:i], callers{c}, all[i+1:])
	}
	return slices.Concat(all[:i], callers{c}, all[i:])
}

// identify gives an adopted ticket's holder its own id.
func (all callers) identify(id uint64) callers {
	i, found := all.find(adoptedCaller)
	if !found {
		return all
	}
	rest := slices.Concat(all[:i], all[i+1:])
	if rest.has(id) {
		return rest
	}
	holder := all[i]
	holder.id = id
	return rest.with(holder)
}

// sumUp writes into a seal what the callers have said together.
func (all callers) sumUp(s *coflow.Seal) {
	s.AcceptBroken, s.Received, s.Partial = true, true, false
	for _, c := range all {
		if c.sealed {
			s.AcceptBroken, s.Received = s.AcceptBroken && c.acceptBroken, s.Received && c.received
		} else {
			s.Partial = true
		}
	}
}

// callersAfter returns an unfinished coflow's callers as they will be after a seal. A seal that names no caller is that of the only
// one, if the name is not shared. A later seal can add to what its caller has said, and take nothing back.
func (c *record) callersAfter(s Seal) callers {
	all, speaker := c.live.callers.orUnlisted(), caller{id: s.Caller}
	if !all.has(s.Caller) {
		all = all.identify(s.Caller)
	}
	if i, known := all.find(s.Caller); known {
		speaker = all[i]
	} else if s.Caller == 0 && len(all) == 1 {
		speaker = all[0]
	} else if i, found := all.find(unlistedCallers); found && s.Caller == 0 {
		speaker = all[i]
	} else if c.Sealed {
		return all
	}
	mayLackCallers := c.live.revived && s.Caller != 0 // Others may have registered in the history that a restore has lost.
	speaker.sealed = true
	speaker.acceptBroken = speaker.acceptBroken || s.Seal.AcceptBroken
	speaker.received = speaker.received || s.Seal.Received && !mayLackCallers
	return all.with(speaker)
}

// AddsCaller reports whether reg brings a new caller or entrance to an unfinished coflow. It must not get the ticket before that is durable.
func (r *Registry) AddsCaller(reg Register) bool {
	a := r.tenants[reg.Tenant]
	if a == nil {
		return false
	}
	c := a.unfinished[reg.Name]
	return c != nil && c.lacksCaller(reg)
}

// lacksCaller is false for a registration that names neither a caller nor an entrance, since that only looks the coflow up.
func (c *record) lacksCaller(reg Register) bool {
	isCaller := reg.Caller != 0 || len(reg.Entrances) > 0
	return isCaller && !c.live.callers.has(reg.Caller) || c.lacksEntrance(reg)
}

func (c *record) lacksEntrance(reg Register) bool {
	return len(without(reg.Entrances, c.entrances)) > 0
}

// checkCaller says why an unfinished coflow cannot take a further registration of its name, if it cannot.
func (r *Registry) checkCaller(c *record, reg Register) error {
	switch {
	case r.hasOlderEndings():
		if c.Sealed && c.lacksEntrance(reg) {
			return fmt.Errorf("%w: coflow %d is sealed", ErrConflict, c.ID)
		}
	case len(reg.Entrances) > 0 && !c.HasEntrance:
		return fmt.Errorf("%w: coflow %d was registered for streams, and opens no connection: register under a new name, with entrances from the start", ErrConflict, c.ID)
	case c.Sealed && c.lacksCaller(reg):
		return fmt.Errorf("%w: coflow %d is sealed, and would not wait for a new caller: register under a new name", ErrConflict, c.ID)
	}
	return nil
}

// addFirstCaller fixes whether a new coflow is for connections.
func (r *Registry) addFirstCaller(c *record, reg Register) {
	c.entrances, c.HasEntrance = union(reg.Entrances, nil), len(reg.Entrances) > 0
	if c.HasEntrance || !r.hasOlderEndings() {
		c.live.callers = callers{{id: reg.Caller}}
	}
}

// addCaller takes a further registration of a coflow's name, which checkCaller has allowed.
func (r *Registry) addCaller(c *record, reg Register) {
	if c.State.Ended() {
		return
	}
	r.countLists(c, -1)
	if r.hasOlderEndings() {
		c.addOlderCaller(reg)
	} else if c.lacksCaller(reg) {
		c.entrances = union(c.entrances, reg.Entrances)
		c.live.callers = c.live.callers.orUnlisted().with(caller{id: reg.Caller})
	}
	r.countLists(c, +1)
}

// without returns a new slice, or nil if that would be empty.
func without(all, sorted []coflow.Host) (rest []coflow.Host) {
	for _, h := range all {
		if _, found := slices.BinarySearch(sorted, h); !found {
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

func encodeCaller(c caller) *storev1.Caller {
	return &storev1.Caller{Id: c.id, Sealed: c.sealed, AcceptBroken: c.acceptBroken, Received: c.received}
}

func decodeCaller(c *storev1.Caller) caller {
	return caller{c.Id, c.Sealed, c.AcceptBroken, c.Received}
}
