// Package workload reads, writes, scales and generates the traffic that the simulator and the benchmarks play.
//
// A Workload is a list of coflows with their times of arrival and their flows. Read takes one from JSON Lines or from a
// coflow-benchmark trace. Generate draws one of the Kinds from a seed, so that a kind, a size and a seed name a workload.
package workload

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A Workload is a cluster and the coflows offered to it.
type Workload struct {
	Hosts   int
	Link    coflow.Rate // of every host's port
	Racks   Racks
	Scale   float64  // what sizes and rates have been divided by; 1 as read
	Tenants []Tenant // in order of name
	Coflows []Coflow // in order of arrival
	// Until, if it is not 0, cuts a run short. Such a run is judged by the tenants' shares.
	Until time.Duration
	// Drivers is on how many hosts each tenant's jobs run their drivers; 0 stands for one. No file holds it, and only a run
	// on many machines sets it.
	Drivers int
}

// A Tenant owns coflows.
type Tenant struct {
	Name          string
	Weight        float64
	coflow.Bounds       // as parts of every port
	Jobs          []Job // those that have run before the workload begins, in order of name
}

// TenantEntries numbers the tenants by their places.
func (w *Workload) TenantEntries() (entries []coflow.TenantEntry) {
	for i, t := range w.Tenants {
		entries = append(entries, coflow.TenantEntry{Tenant: coflow.Tenant(i), Name: t.Name, Weight: t.Weight, Bounds: t.Bounds})
	}
	return entries
}

// A Job is what recurs.
type Job struct {
	Name string
	Runs []coflow.Bytes // what each earlier run sent, oldest first
}

// Last returns at most n of the latest runs.
func (j Job) Last(n int) []coflow.Bytes { return j.Runs[max(len(j.Runs)-n, 0):] }

func sortedTenants(weights map[string]float64) (tenants []Tenant) {
	for _, name := range slices.Sorted(maps.Keys(weights)) {
		tenants = append(tenants, Tenant{Name: name, Weight: weights[name]})
	}
	return tenants
}

func (w *Workload) tenantIndex(name string) (int, bool) {
	return slices.BinarySearchFunc(w.Tenants, name, func(t Tenant, name string) int { return cmp.Compare(t.Name, name) })
}

// A Coflow is one job's shuffle.
type Coflow struct {
	ID      string
	Tenant  int           // an index into the workload's Tenants
	At      time.Duration // when the job asks to register
	Class   string        // a label for reports, which the scheduler never sees
	Job     string        // the name of what recurs, which the scheduler sees; it may be empty
	Urgency coflow.Urgency
	Flows   []Flow // in order of After; a flow's index is its coflow.FlowID
}

// A Flow is one stream of a coflow.
type Flow struct {
	Src, Dst coflow.Host // equal only in a coflow-benchmark trace
	Bytes    coflow.Bytes
	After    time.Duration // it opens this long after the coflow's At
	Produce  coflow.Rate   // if not 0, its bytes are produced no faster than this
	RetryAt  coflow.Bytes  // if not 0, attempt 0 is aborted after this many bytes and attempt 1 sends all
}

// Carried is what the flow puts on its ports, the aborted attempt included.
func (f Flow) Carried() coflow.Bytes { return f.Bytes + f.RetryAt }

// Place moves each end of a flow that is on an unusable host to another of the hosts. The search starts at a host that
// draw picks. An end stays if no usable host is left but the other end's.
func (f *Flow) Place(hosts int, unusable func(coflow.Host) bool, draw func(n int) int) {
	move := func(end *coflow.Host, peer coflow.Host) {
		if !unusable(*end) {
			return
		}
		first := draw(hosts)
		for i := range hosts {
			if h := coflow.Host((first + i) % hosts); h != peer && !unusable(h) {
				*end = h
				return
			}
		}
	}
	move(&f.Src, f.Dst)
	move(&f.Dst, f.Src)
}

// Bytes is the coflow's size, which leaves out aborted attempts.
func (c *Coflow) Bytes() (n coflow.Bytes) {
	for _, f := range c.Flows {
		n += f.Bytes
	}
	return n
}

// FirstWave lists the hosts that the job states when it registers.
func (c *Coflow) FirstWave() (senders, receivers []coflow.Host) {
	for _, f := range c.Flows {
		if f.After > c.Flows[0].After {
			break
		}
		senders = append(senders, f.Src)
		receivers = append(receivers, f.Dst)
	}
	slices.Sort(senders)
	slices.Sort(receivers)
	return slices.Compact(senders), slices.Compact(receivers)
}

// Ideal is the completion time that physics allows the coflow alone on hosts' ports of the given rate.
func (c *Coflow) Ideal(link coflow.Rate) (ideal time.Duration) {
	// Going backwards, a port's sum is the bytes that open at or after the flow in hand.
	egress := map[coflow.Host]coflow.Bytes{}
	ingress := map[coflow.Host]coflow.Bytes{}
	for _, f := range slices.Backward(c.Flows) {
		egress[f.Src] += f.Carried()
		ingress[f.Dst] += f.Carried()
		ideal = max(ideal, f.After+link.Time(max(egress[f.Src], ingress[f.Dst])))
		if f.Produce > 0 {
			ideal = max(ideal, f.After+f.Produce.Time(f.Carried()))
		}
	}
	return ideal
}

// Unit is the time that one port takes for 10 MB before scaling: the least that a slowdown divides by.
func (w *Workload) Unit() time.Duration { return (w.Link * coflow.Rate(w.Scale)).Time(10 * coflow.MB) }

// SpeedUp makes ports, arrivals and producers faster by factor, in place. Sizes and load stay as they are.
func (w *Workload) SpeedUp(factor float64) {
	w.Link *= coflow.Rate(factor)
	w.Racks.Uplink *= coflow.Rate(factor)
	w.Until = time.Duration(float64(w.Until) / factor)
	for i := range w.Coflows {
		c := &w.Coflows[i]
		c.At = time.Duration(float64(c.At) / factor)
		for j := range c.Flows {
			f := &c.Flows[j]
			f.After = time.Duration(float64(f.After) / factor)
			f.Produce *= coflow.Rate(factor)
		}
	}
}

// LeaveOut removes the flows of some hosts, and the coflows that have no others, in place.
func (w *Workload) LeaveOut(hosts []coflow.Host) {
	for i := range w.Coflows {
		c := &w.Coflows[i]
		c.Flows = slices.DeleteFunc(c.Flows, func(f Flow) bool { return slices.Contains(hosts, f.Src) || slices.Contains(hosts, f.Dst) })
	}
	w.Coflows = slices.DeleteFunc(w.Coflows, func(c Coflow) bool { return len(c.Flows) == 0 })
}

// WarmUp returns a workload that opens every connection that w needs. It sends one byte between each two hosts that w
// connects, all at once and in random order.
func (w *Workload) WarmUp() *Workload {
	peers := make([][]coflow.Host, w.Hosts)
	for _, c := range w.Coflows {
		for _, f := range c.Flows {
			peers[f.Src] = append(peers[f.Src], f.Dst)
		}
	}
	warmUp := *w
	warmUp.Coflows, warmUp.Until = nil, 0
	for src, all := range peers {
		slices.Sort(all)
		for some := range slices.Chunk(slices.Compact(all), 8) {
			c := Coflow{ID: fmt.Sprint("greeting-", len(warmUp.Coflows)), Tenant: src % len(w.Tenants)}
			for _, dst := range some {
				c.Flows = append(c.Flows, Flow{Src: coflow.Host(src), Dst: dst, Bytes: 1})
			}
			warmUp.Coflows = append(warmUp.Coflows, c)
		}
	}
	rand.Shuffle(len(warmUp.Coflows), reflect.Swapper(warmUp.Coflows))
	return &warmUp
}

// Span is when the last coflow arrives.
func (w *Workload) Span() time.Duration {
	if len(w.Coflows) == 0 {
		return 0
	}
	return w.Coflows[len(w.Coflows)-1].At
}

// ScaleDown divides sizes and rates by factor, in place. Times stay as they are, and no flow becomes empty.
func (w *Workload) ScaleDown(factor float64) {
	shrink := func(n coflow.Bytes) coflow.Bytes {
		return max(min(n, 1), coflow.Bytes(math.Round(float64(n)/factor)))
	}
	w.Scale *= factor
	for _, t := range w.Tenants {
		for _, job := range t.Jobs {
			for i, n := range job.Runs {
				job.Runs[i] = shrink(n)
			}
		}
	}
	w.Link /= coflow.Rate(factor)
	w.Racks.Uplink /= coflow.Rate(factor)
	for _, c := range w.Coflows {
		for i := range c.Flows {
			f := &c.Flows[i]
			before := f.Carried()
			f.Bytes = shrink(f.Bytes)
			f.RetryAt = shrink(f.RetryAt)
			if f.Produce > 0 && before > 0 { // by the rounded size, so that producing it takes as long as before
				f.Produce *= coflow.Rate(f.Carried()) / coflow.Rate(before)
			}
		}
	}
}

// Driver returns the host on which a tenant's jobs run their drivers, and so the home of its coflows.
func (w *Workload) Driver(tenant int) coflow.Host {
	return coflow.Host(tenant * w.Hosts / len(w.Tenants))
}

// DriverOf returns the host of a coflow's driver. The hosts are cut into as many equal ranges as a tenant has drivers, each
// tenant has one in every range, and the coflow's name picks the range.
func (w *Workload) DriverOf(c *Coflow) coflow.Host {
	ranges := max(1, w.Drivers)
	picked := int(crc32.ChecksumIEEE([]byte(c.ID)) % uint32(ranges))
	return coflow.Host((picked*w.Hosts + int(w.Driver(c.Tenant))) / ranges)
}
