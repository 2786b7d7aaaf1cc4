package plan

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// A use is a coflow on a host.
type use struct {
	host     *host
	counted  Count        // what the host's incarnation has received, as included in the entry's service
	saved    coflow.Bytes // of that, in a checkpoint
	spent    coflow.Bytes // see spentMark
	life     uint32       // the host's when it was last heard, or 0 once that has been swept away
	held     bool
	proven   bool // the entry's past has a count of all the host's incarnations
	spending bool // spent has grown since the last checkpoint
	ports    [2]wire.PortUse
	rates    [2]coflow.Rate
	heardAt  coflow.Time
}

func (u *use) spentCount() Count {
	return Count{u.counted.Host | spentMark, u.counted.Incarnation, u.spent}
}

func (u *use) open() int {
	n := int(u.ports[coflow.Egress].Open) + int(u.ports[coflow.Ingress].Open)
	if u.held {
		n++
	}
	return n
}

// A roster is a coflow's uses, side by side and with a small table to find them by host. The leader's time goes into
// waiting for memory, and a map of pointers would wait for each in turn. A place is never given up.
type roster struct {
	places []use
	table  []seat // at most half full
}

// A seat is free if it has no place. Those count from 1.
type seat struct {
	host  coflow.Host
	place uint32
}

// home is where the search for a host begins.
func (r *roster) home(h coflow.Host) int {
	return int(uint64(h*0x9e3779b9) * uint64(len(r.table)) >> 32)
}

// seat returns the host's, or the free one that it would take.
func (r *roster) seat(h coflow.Host) *seat {
	for i := r.home(h); ; i++ {
		if i == len(r.table) {
			i = 0
		}
		if s := &r.table[i]; s.place == 0 || s.host == h {
			return s
		}
	}
}

func (r *roster) find(h coflow.Host) *use {
	if len(r.table) == 0 {
		return nil
	}
	if s := r.seat(h); s.place != 0 {
		return &r.places[s.place-1]
	}
	return nil
}

// claim returns the host's place, which is valid until the next claim. The first makes room for as many as are expected.
func (r *roster) claim(h coflow.Host, expected int) *use {
	if u := r.find(h); u != nil {
		return u
	}
	if len(r.places) == cap(r.places) {
		r.places = slices.Grow(r.places, max(expected-len(r.places), len(r.places), 2))
		r.table = make([]seat, 2*cap(r.places))
		for i := range r.places {
			number := r.places[i].counted.Host
			*r.seat(number) = seat{number, uint32(i + 1)}
		}
	}
	r.places = append(r.places, use{counted: Count{Host: h}})
	*r.seat(h) = seat{h, uint32(len(r.places))}
	return &r.places[len(r.places)-1]
}

func (r *roster) all(yield func(*use) bool) {
	for i := range r.places {
		if u := &r.places[i]; u.life != 0 && !yield(u) {
			return
		}
	}
}
