package workload

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// Racks groups hosts by their numbers. With the zero value there are no racks, and the network between hosts never blocks.
type Racks struct {
	Hosts  int         `json:"hosts"`  // in each, but perhaps the last
	Uplink coflow.Rate `json:"uplink"` // of each rack's up port, and of its down port
}

// Of returns a host's rack.
func (r Racks) Of(h coflow.Host) int {
	if r.Hosts == 0 {
		return 0
	}
	return int(h) / r.Hosts
}

// Apart reports whether the path between two hosts crosses uplinks.
func (r Racks) Apart(a, b coflow.Host) bool { return r.Of(a) != r.Of(b) }

// Count is how many racks so many hosts take.
func (r Racks) Count(hosts int) int {
	if r.Hosts == 0 {
		return 0
	}
	return r.Of(coflow.Host(hosts-1)) + 1
}

// HostsOf lists a rack's hosts.
func (w *Workload) HostsOf(rack int) (hosts []coflow.Host) {
	for h := rack * w.Racks.Hosts; h < min((rack+1)*w.Racks.Hosts, w.Hosts); h++ {
		hosts = append(hosts, coflow.Host(h))
	}
	return hosts
}

// RackName is what the lab's clusters call a rack.
func RackName(rack int) string { return fmt.Sprint("r", rack) }

// Oversubscribed reports whether an uplink could ever hold a flow back.
func (w *Workload) Oversubscribed() bool {
	return w.Racks.Uplink < w.Link*coflow.Rate(min(w.Racks.Hosts, w.Hosts-w.Racks.Hosts))
}

// Ideal is the completion time that physics allows a coflow alone on the workload's cluster.
func (w *Workload) Ideal(c *Coflow) time.Duration {
	ideal := c.Ideal(w.Link)
	up, down := map[int]coflow.Bytes{}, map[int]coflow.Bytes{}
	for _, f := range slices.Backward(c.Flows) {
		if from, to := w.Racks.Of(f.Src), w.Racks.Of(f.Dst); from != to {
			up[from] += f.Carried()
			down[to] += f.Carried()
			ideal = max(ideal, f.After+w.Racks.Uplink.Time(max(up[from], down[to])))
		}
	}
	return ideal
}

// A RackShape is the part of a Shape that only the kind racks has. Each field may be 0 for the usual value.
type RackShape struct {
	Hosts            int
	Oversubscription float64 // the capacity of a rack's hosts over that of its uplink
	Load             float64 // the part of their capacity that uplinks are offered
}

// The usual RackShape. A small cluster has smaller racks, so that it has at least two.
const (
	UsualRackHosts        = 40
	UsualOversubscription = 4
	UsualUplinkLoad       = 0.75
)

func (s RackShape) validate(kind string, hosts int) error {
	switch {
	case s != RackShape{} && kind != "racks":
		return fmt.Errorf("the kind %s has no racks: use the kind racks", kind)
	case s.Hosts < 0 || s.Hosts >= hosts:
		return fmt.Errorf("racks of %d hosts: give 1 to %d, so that there are at least two", s.Hosts, hosts-1)
	case s.Oversubscription != 0 && !(s.Oversubscription >= 0.1 && s.Oversubscription <= 100):
		return fmt.Errorf("an oversubscription of %g: give 0.1 to 100", s.Oversubscription)
	case s.Load != 0 && !(s.Load >= 0.01 && s.Load <= 2):
		return fmt.Errorf("a load of %g on the uplinks: give 0.01 to 2", s.Load)
	}
	return nil
}

// inRacks offers the uplinks a load of ordinary jobs. A quarter of those that fit into a rack run within one.
func inRacks(b *builder) {
	size := cmp.Or(b.rackShape.Hosts, min(UsualRackHosts, b.hosts/2))
	b.racks = Racks{size, link * coflow.Rate(float64(size)/cmp.Or(b.rackShape.Oversubscription, UsualOversubscription))}
	wanted := cmp.Or(b.rackShape.Load, UsualUplinkLoad) * float64(b.racks.Count(b.hosts)) * float64(b.racks.Uplink.Over(b.length))
	bands := slices.DeleteFunc(slices.Clone(everyday), func(x band) bool { return x.high > coflow.TB })
	total := 0.0
	for _, x := range bands {
		total += x.volume()
	}
	var owed coflow.Bytes // What one band leaves over goes to the next, so the load is exact.
	for _, x := range slices.Backward(bands) {
		last := b.length
		if x.high == coflow.TB { // The largest need time to end.
			last = b.length * 4 / 5
		}
		for owed += coflow.Bytes(wanted * x.volume() / total); owed > x.low; {
			flows := b.jobWithin(geometric(x.low, min(x.high, owed), b.rng.Float64()), 2*time.Second)
			if b.rng.IntN(4) == 0 {
				b.moveIntoOneRack(flows)
			}
			for _, f := range flows {
				if b.racks.Apart(f.Src, f.Dst) {
					owed -= f.Bytes
				}
			}
			b.add(b.during(0, last), b.anyTenant(), "", flows)
		}
	}
}

func (x band) volume() float64 { return x.perSecond * logUniformMean(x.low, x.high) }

// moveIntoOneRack does nothing if the flows have more hosts than a rack.
func (b *builder) moveIntoOneRack(flows []Flow) {
	places := map[coflow.Host]int{}
	for _, f := range flows {
		for _, h := range []coflow.Host{f.Src, f.Dst} {
			if _, known := places[h]; !known {
				places[h] = len(places)
			}
		}
	}
	size := b.racks.Hosts
	if len(places) > size {
		return
	}
	first, order := b.rng.IntN(b.hosts/size)*size, b.rng.Perm(size)
	for i, f := range flows {
		flows[i].Src, flows[i].Dst = coflow.Host(first+order[places[f.Src]]), coflow.Host(first+order[places[f.Dst]])
	}
}
