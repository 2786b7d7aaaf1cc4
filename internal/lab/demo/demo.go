// Package demo shows in half a minute, on a real cluster, what the scheduler is for. It plays one giant shuffle and many
// small ones twice, under fair sharing and under the default policy, and prints their completion times as they come.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/load"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/lab/runbench"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

// The cluster is small enough for two cores, and its giant has as many flows on a port as one on 36 by 36 hosts.
const (
	side         = 3
	flowsPerPair = 12
	scale        = 250
	link         = 25_000 * coflow.Mbps
	smallEvery   = 80 * time.Millisecond
)

// Length is how long the giant takes alone, unless Run is told otherwise.
const Length = 8 * time.Second

func traffic(length time.Duration) *workload.Workload {
	w := &workload.Workload{Hosts: 2 * side, Link: link, Scale: 1, Tenants: []workload.Tenant{{Name: "batch", Weight: 1}, {Name: "queries", Weight: 1}}}
	giant := workload.Coflow{ID: "giant", Class: "giant"}
	for i := range coflow.Host(side * side * flowsPerPair) {
		giant.Flows = append(giant.Flows, workload.Flow{Src: i % side, Dst: side + i/side%side, Bytes: link.Over(length) / (side * flowsPerPair)})
	}
	w.Coflows = append(w.Coflows, giant)
	draw := rand.New(rand.NewPCG(1, 1))
	for at := smallEvery; at < length; at += smallEvery {
		src := coflow.Host(draw.IntN(side))
		dst := coflow.Host(draw.IntN(side))
		w.Coflows = append(w.Coflows, workload.Coflow{ID: "q" + strconv.Itoa(len(w.Coflows)), Tenant: 1, At: at, Class: "small", Flows: []workload.Flow{
			{Src: src, Dst: side + dst, Bytes: 5 * coflow.MB}, {Src: (src + 1) % side, Dst: side + dst, Bytes: 5 * coflow.MB},
		}})
	}
	w.ScaleDown(scale)
	return w
}

// Run plays the same traffic under fair sharing and under the default policy, killing the leader each time.
func Run(ctx context.Context, out io.Writer, length time.Duration) error {
	w := traffic(length)
	fmt.Fprintf(out, `A real cluster on this machine: 3 coordinators and %d agents, each its own process, with ports of %.0f Mbps.
A giant shuffle fills every port for %v. Meanwhile %d small ones arrive, each of which alone would take %.1f ms.
The scheduler is told no sizes. Each bar is the median time of the small shuffles that finished in that second.
`, w.Hosts, w.Link/coflow.Mbps, length, len(w.Coflows)-1, report.MS(w.Unit()))

	var msPerCell float64
	fair, err := playUnder(ctx, &chart{out: out, msPerCell: &msPerCell}, w, length, coflow.Fair, "Fair sharing: every flow gets an equal part, as under TCP")
	if err != nil {
		return err
	}
	ours, err := playUnder(ctx, &chart{out: out, msPerCell: &msPerCell}, w, length, coflow.Default, "Shufflefair: whichever shuffle has sent least goes first")
	if err != nil {
		return err
	}
	return conclude(out, fair, ours)
}

// playUnder plays the workload under one policy, and prints its chart.
func playUnder(ctx context.Context, c *chart, w *workload.Workload, length time.Duration, policy coflow.Policy, title string) (*runbench.Result, error) {
	fmt.Fprintf(c.out, "\n%s\n", title)
	dir, err := os.MkdirTemp("", "shufflefair-record-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	settings := coflow.DefaultSettings()
	settings.Policy = policy
	settings.Scale = scale
	result, err := runbench.Run(ctx,
		runbench.Trial{Workload: w, Name: "demo", Settings: settings, Record: dir, Patience: 30 * time.Second, Show: c.advance, Completed: c.add},
		runbench.Testbed{Announce: c.announce, Faults: []fault.Fault{{Kind: fault.KillLeader, Start: length * 7 / 16, Length: length / 4}}})
	if err == nil && ctx.Err() != nil {
		err = errors.New("interrupted")
	}
	return result, err
}

// A chart prints a bar for each second: the median completion time of the small coflows that finished in it.
type chart struct {
	out io.Writer
	// msPerCell is the scale of both charts. The first bar sets it, since a slow machine would otherwise fill every bar of both.
	msPerCell *float64

	mu      sync.Mutex
	seconds time.Duration
	times   []float64
	notes   []string
}

func (c *chart) add(cf *workload.Coflow, cct time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if cf.Class == "small" {
		c.times = append(c.times, report.MS(cct))
	}
}

func (c *chart) announce(s cluster.Injection) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.To == coflow.Never {
		c.notes = append(c.notes, "<- the leader is killed")
	} else {
		c.notes = append(c.notes, "<- and comes back as a follower")
	}
}

func (c *chart) advance(elapsed time.Duration, _ load.Progress) {
	const cells = 54
	c.mu.Lock()
	defer c.mu.Unlock()
	if elapsed < c.seconds+time.Second || len(c.times) == 0 {
		return
	}
	c.seconds = elapsed.Truncate(time.Second)
	median := report.Summarize(c.times).P50
	if *c.msPerCell == 0 {
		*c.msPerCell = max(3, 2*median/cells)
	}
	bar := strings.Repeat("█", min(1+int(median / *c.msPerCell), cells))
	fmt.Fprintln(c.out, strings.Join(append([]string{fmt.Sprintf("%5v  %s %s", c.seconds, bar, report.Duration(median))}, c.notes...), "  "))
	c.times = nil
	c.notes = nil
}

func conclude(out io.Writer, fair, ours *runbench.Result) error {
	fmt.Fprintln(out)
	t := report.NewTable(out)
	fmt.Fprintln(t, "\tfair sharing\tshufflefair")
	row := func(name string, of func(*runbench.Result) string) {
		fmt.Fprintf(t, "%s\t%s\t%s\n", name, of(fair), of(ours))
	}
	row("small shuffles, median", func(r *runbench.Result) string { return report.Duration(r.Classes["small"].CCT.P50) })
	row("  the slowest 1%", func(r *runbench.Result) string { return report.Duration(r.Classes["small"].CCT.P99) })
	row("the giant", func(r *runbench.Result) string { return report.Figure(r.Classes["giant"].CCT.P50/1e3) + " s" })
	row("unfinished", func(r *runbench.Result) string { return strconv.Itoa(r.Unfinished) })
	row("bytes checked by their receivers", func(r *runbench.Result) string { return r.Verified.Rounded() })
	t.Flush()

	for _, r := range []*runbench.Result{fair, ours} {
		if err := report.Failure(r.Err()); err != nil {
			r.Print(out)
			return err
		}
	}
	fmt.Fprintf(out, "\nSmall shuffles finished %.1f times as fast. Every byte arrived, once and in order, and the audit found no promise broken.\n",
		fair.Classes["small"].CCT.P50/ours.Classes["small"].CCT.P50)
	if err := ours.Err(); err != nil {
		fmt.Fprintf(out, "The audit adds that %v.\n", err)
	}
	if ours.Machine.Limit != "" {
		fmt.Fprintf(out, "This machine was short of time (%s), so a quieter one will do better.\n", ours.Machine.Limit)
	}
	fmt.Fprintln(out, "Next: `shufflefair dev` starts a cluster for you to use.")
	return nil
}
