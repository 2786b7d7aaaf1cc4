package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

// addExtras adds to a harsh run what a cluster meets besides faults, and two faults that leave a host worse off than a kill.
func addExtras(c *Config, dice *rand.Rand) {
	r := extras{c, dice}
	// On a slow port one job can meet many faults, and coflows that wait for a frozen agent keep others in the queue until they expire.
	r.jobRuns = 4 * maxRuns
	r.DiskAge = pick(dice, 300*time.Millisecond, 2*time.Second, 10*time.Second, 30*time.Second)
	for _, part := range []struct {
		oneIn int
		draw  func()
	}{
		{2, r.unequalPorts}, {2, r.bursts}, {2, r.changeWeights}, {3, r.changeSlice}, {3, r.changePolicy},
		{4, r.spareAgents}, {3, r.rewindAgents}, {8, r.freezeAgent},
	} {
		if dice.IntN(part.oneIn) == 0 {
			part.draw()
		}
	}
	c.Faults = fault.Recoverable(c.Faults, c.Workload.Hosts)
	slices.SortStableFunc(c.Changes, func(a, b Change) int { return cmp.Compare(a.At, b.At) })
	slices.SortStableFunc(c.Faults, func(a, b fault.Fault) int { return cmp.Compare(a.Start, b.Start) })
	slices.SortStableFunc(c.Workload.Coflows, func(a, b workload.Coflow) int { return cmp.Compare(a.At, b.At) })
}

// addRacks puts the hosts into two or more racks.
func addRacks(c *Config, dice *rand.Rand) {
	w := c.Workload
	size := 1 + dice.IntN(w.Hosts-1)
	oversubscription := pick(dice, 1, 2.5, 4, 4, 10)
	w.Racks = workload.Racks{Hosts: size, Uplink: w.Link * coflow.Rate(float64(size)/oversubscription)}
	c.Name += fmt.Sprintf(" in racks of %d at %g:1", size, oversubscription)
}

// varyFabric has half of the runs mark their packets, and half leave their racks undeclared.
func varyFabric(c *Config, dice *rand.Rand) {
	if dice.IntN(2) == 0 {
		c.DSCP = coflow.UsualDSCP
		c.Name += ", with DSCP"
	}
	if dice.IntN(2) == 0 {
		c.Undeclared = true
		c.Name += ", undeclared"
	}
}

type extras struct {
	*Config
	dice *rand.Rand
}

func (r extras) upTo(d time.Duration) time.Duration {
	return time.Duration(r.dice.Int64N(int64(d))).Truncate(time.Millisecond)
}

// host draws host 0 more often than the others, since many workloads crowd it.
func (r extras) host() int { return max(r.dice.IntN(r.Workload.Hosts+2)-2, 0) }

// unequalPorts gives some hosts slower ports for the length of the workload.
func (r extras) unequalPorts() {
	for _, h := range r.dice.Perm(r.Workload.Hosts)[:1+r.dice.IntN(3)] {
		r.Changes = append(r.Changes,
			Change{0, record.Capacity, h, pick(r.dice, 0.1, 0.4, 0.4, 0.8)}, Change{randomLength, record.Capacity, h, 1})
	}
}

// bursts adds long-lived coflows whose flows all get bytes at the same moments, and have none in between.
func (r extras) bursts() {
	w := r.Workload
	r.Bursts = map[string]time.Duration{}
	for i := range 1 + r.dice.IntN(3) {
		c := workload.Coflow{ID: fmt.Sprint("bursts-", i), Tenant: r.dice.IntN(len(w.Tenants)), At: r.upTo(5 * time.Second), Class: "bursts"}
		r.Bursts[c.ID] = pick(r.dice, 30, 100, 250, 250, time.Duration(1300)) * time.Millisecond
		w.Tenants[c.Tenant].Weight *= pick(r.dice, 1.0, 1, 10)
		flows := pick(r.dice, 1, 1, 10, 100)
		rate := w.Link * pick[coflow.Rate](r.dice, 0.02, 0.1, 0.25) / coflow.Rate(flows)
		f := workload.Flow{Src: coflow.Host(r.host()), Bytes: rate.Over(randomLength), Produce: rate}
		f.Dst = (f.Src + 1 + coflow.Host(r.dice.IntN(w.Hosts-1))) % coflow.Host(w.Hosts)
		if r.dice.IntN(2) == 0 {
			f.Src, f.Dst = f.Dst, f.Src
		}
		c.Flows = slices.Repeat([]workload.Flow{f}, flows)
		w.Coflows = append(w.Coflows, c)
	}
}

// changeWeights prefers the tenants of the first coflows, which are under way when their weights change.
func (r extras) changeWeights() {
	coflows := r.Workload.Coflows
	for range 1 + r.dice.IntN(6) {
		tenant := coflows[r.dice.IntN(min(pick(r.dice, 10, len(coflows)), len(coflows)))].Tenant
		r.Changes = append(r.Changes, Change{r.upTo(randomLength / 2), record.Weight, tenant, pick(r.dice, 0.1, 1, 5, 50, 1000)})
	}
}

func (r extras) changeSlice() {
	for range 1 + r.dice.IntN(3) {
		r.Changes = append(r.Changes, Change{r.upTo(randomLength), record.Slice, 0, pick(r.dice, 0.01, 0.1, 0.23, 0.25, 0.4)})
	}
}

// changePolicy goes through other policies for a few seconds each, and then back.
func (r extras) changePolicy() {
	at := r.upTo(randomLength / 2)
	for range 1 + r.dice.IntN(3) {
		other := pick(r.dice, coflow.Fair, coflow.Aalo, coflow.AaloStrict, coflow.NCDRF)
		r.Changes = append(r.Changes, Change{at, record.Policy, 0, float64(other)})
		at += 100*time.Millisecond + r.upTo(4*time.Second)
	}
	r.Changes = append(r.Changes, Change{at, record.Policy, 0, float64(coflow.Default)})
}

// spareAgents drops the faults that excuse a backlog, so that whole minutes of each flow's share are checked.
func (r extras) spareAgents() {
	r.Faults = slices.DeleteFunc(r.Faults, func(f fault.Fault) bool {
		return f.Kind.StopsAgent() || f.Kind == fault.PauseAgent || f.Kind == fault.BreakLinks
	})
}

// rewindAgents has some of the agents that are killed come back with an old disk.
func (r extras) rewindAgents() {
	for i := range r.Faults {
		if f := &r.Faults[i]; f.Kind == fault.KillAgent && r.dice.IntN(2) == 0 {
			f.Kind = fault.RewindAgent
		}
	}
}

// freezeAgent pauses an agent for good, and spares it all later faults that would end its process.
func (r extras) freezeAgent() {
	frozen := fault.Fault{Kind: fault.PauseAgent, Target: r.host(), Start: r.upTo(randomLength)}
	if slices.ContainsFunc(r.Faults, func(f fault.Fault) bool { return f.End() == coflow.Never }) {
		return // The smallest clusters cannot spare two hosts.
	}
	r.Faults = slices.DeleteFunc(r.Faults, func(f fault.Fault) bool {
		return f.Kind.StopsAgent() && f.Target == frozen.Target && f.End() > frozen.Start
	})
	r.Faults = append(r.Faults, frozen)
}
