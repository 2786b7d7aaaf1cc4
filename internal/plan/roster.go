package plan

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// A use is a coflow on a host.
type use struct {
	host    *host
	counted Count        // what the host's incarnation has received, as included in the entry's service
	saved   coflow.Bytes // of that, in a checkpoint
	life    uint32       // the host's when it was last heard, or 0 once that has been swept away
	held    bool
	ports   [2]wire.PortUse
	rates   [2]coflow.Rate
	heardAt coflow.Time
}

func (u *use) open() int {
	n := int(u.ports[coflow.Egress].Open) + int(u.ports[coflow.Ingress].Open)
	if u.held {
		n++
	}
	return n
}

// A roster is a coflow's uses, hashed by host. They lie in the table itself, because the leader's time goes into waiting
// for memory: finding one takes a single wait, and visiting all of them hardly more. A slot is never given up.
type roster struct {
	slots []use
	taken int
}

// home is where the search for a host begins.
func (r *roster) home(h coflow.Host) int {
	return int(uint64(h*0x9e3779b9) * uint64(len(r.slots)) >> 32)
}

// slot returns the host's, or the free one that it would take, or nil if there are no slots.
func (r *roster) slot(h coflow.Host) *use {
	for i := r.home(h); len(r.slots) > 0; i++ {
		if i == len(r.slots) {
			i = 0
		}
		if u := &r.slots[i]; u.host == nil || u.counted.Host == h {
			return u
		}
	}
	return nil
}

// claim returns the host's slot, which is valid until the next claim. The table starts with room for those expected.
func (r *roster) claim(h *host, number coflow.Host, expected int) *use {
	u := r.slot(number)
	if u != nil && u.host != nil {
		return u
	}
	if r.taken++; r.taken*5 > len(r.slots)*4 {
		old := r.slots
		r.slots = make([]use, max(expected*5/4+1, 2*len(old), 3))
		for i := range old {
			if old[i].host != nil {
				*r.slot(old[i].counted.Host) = old[i]
			}
		}
		u = r.slot(number)
	}
	u.host, u.counted.Host = h, number
	return u
}

func (r *roster) all(yield func(*use) bool) {
	for i := range r.slots {
		if u := &r.slots[i]; u.life != 0 && !yield(u) {
			return
		}
	}
}
