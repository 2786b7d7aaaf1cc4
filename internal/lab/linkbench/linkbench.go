// Package linkbench measures what an agent costs. It starts real agents on this machine, and compares one pair of them
// with direct TCP: for streams, for tunnels and in place. It also measures one agent's memory among many peers.
package linkbench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/load"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/lab/spin"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// Options say what to measure.
type Options struct {
	Capacity config.Rate
	Streams  int
	Busy     []int // larger numbers of streams, to measure too
	Duration time.Duration
	Rounds   int
	Peers    int // 0 leaves out the measurement of memory
	Open     int

	Transports []load.Transport // These are measured, or all if there are none.
	Prioritize bool             // This is as in cluster.Options.
	BusyCores  bool             // Another process spins on each core meanwhile.

	// These are for an unmodified TCP program.
	Connections []int    // other numbers of connections to measure
	Idle        int      // how many silent connections to open in one more case
	Cases       []string // If there are any, only the cases with these names are measured.
	Listed      int      // how many hosts the cluster lists
	Congestion  string   // the congestion control in place, or empty for the machine's
}

func (o Options) measures(t load.Transport) bool {
	return len(o.Transports) == 0 || slices.Contains(o.Transports, t)
}

// Validate says what is wrong with the options, if anything.
func (o Options) Validate() error {
	switch {
	case o.Streams < 1 || o.Streams > 8000:
		return fmt.Errorf("%d streams: use from 1 to 8000", o.Streams)
	case slices.ContainsFunc(o.Busy, func(n int) bool { return n < 0 || n > 50_000 }):
		return fmt.Errorf("%v busy streams: use numbers up to 50000, or 0 for none", o.Busy)
	case slices.ContainsFunc(o.Connections, func(n int) bool { return n < 0 || n > 8000 }):
		return fmt.Errorf("%v connections: use numbers up to 8000, or 0 for none", o.Connections)
	case o.Idle < 0 || o.Idle > 7000:
		return fmt.Errorf("%d idle connections: use up to 7000, or 0 for none", o.Idle)
	case o.Listed < 0 || o.Listed > 20_000:
		return fmt.Errorf("%d listed hosts: use up to 20000", o.Listed)
	case o.Duration <= 0 || o.Rounds < 1:
		return errors.New("the duration and the number of rounds must be above 0")
	case o.Peers < 0 || o.Peers > 0 && o.Open < o.Peers:
		return fmt.Errorf("%d streams cannot reach %d peers: open at least one for each", o.Open, o.Peers)
	}
	for _, name := range o.Cases {
		if all := o.traffics(); !slices.ContainsFunc(all, func(t Traffic) bool { return t.String() == name }) {
			return fmt.Errorf("there is no case %q: these options give %q", name, all)
		}
	}
	return nil
}

// Bulk is the throughput of a pair of agents, and the cores that each spends on it.
type Bulk struct {
	Gbps          float64 `json:"gbps"`
	SenderCores   float64 `json:"sender_cores"`
	ReceiverCores float64 `json:"receiver_cores"`
}

// A Result is what Run measured.
type Result struct {
	Kind         string  `json:"kind"`
	CapacityGbps float64 `json:"capacity_gbps"`
	Streams      int     `json:"streams"`
	Bulk
	Encrypted  Bulk    `json:"encrypted"`
	DirectGbps float64 `json:"direct_gbps"`
	Busy       []Busy  `json:"busy,omitempty"`

	Tunnel     *Program `json:"tunnel,omitempty"`
	InPlace    *Program `json:"in_place,omitempty"`
	NotInPlace string   `json:"not_in_place,omitempty"` // why InPlace is missing

	SmallMS       report.Summary `json:"small_ms"`    // a lone 10 MB coflow, from register to complete
	RegisterMS    report.Summary `json:"register_ms"` // the three parts of that
	TransferMS    report.Summary `json:"transfer_ms"`
	CompleteMS    report.Summary `json:"complete_ms"`
	DirectSmallMS report.Summary `json:"direct_small_ms"` // connect, 10 MB with no cap, and a byte in reply

	IdleCores float64 `json:"idle_cores"`
	Crowd     *Crowd  `json:"crowd,omitempty"`
}

// Run starts its own clusters, and says on progress what it is doing.
func Run(ctx context.Context, o Options, progress io.Writer) (_ *Result, err error) {
	r := &Result{Kind: "emulated", CapacityGbps: gbps(float64(o.Capacity)), Streams: o.Streams}
	if o.BusyCores {
		var stop func()
		stop, err = spin.Start()
		defer stop()
	}
	if err == nil && o.measures(load.Streams) {
		err = r.measureStreams(ctx, o, progress)
	}
	if err == nil && o.measures(load.Tunnels) {
		fmt.Fprintln(progress, "Measuring an unmodified TCP program through tunnels...")
		r.Tunnel, err = measureProgram(ctx, o, withTunnels)
	}
	if err == nil && o.measures(load.InPlace) {
		fmt.Fprintln(progress, "Measuring an unmodified TCP program in place...")
		err = r.measureInPlace(ctx, o)
	}
	return r, err
}

func (r *Result) measureStreams(ctx context.Context, o Options, progress io.Writer) error {
	err := withPair(ctx, o, false, func(c pair) (err error) {
		fmt.Fprintln(progress, "Timing lone coflows...")
		if err := r.timeSmall(ctx, c, o.Rounds); err != nil {
			return err
		}
		fmt.Fprintln(progress, "Watching an idle agent...")
		r.IdleCores, err = idleCores(ctx, c.AgentPID(0), o.Duration)
		if err != nil {
			return err
		}
		fmt.Fprintln(progress, "Measuring throughput...")
		r.Bulk, err = scheduledBulk(ctx, c, o)
		return err
	})
	if err == nil {
		fmt.Fprintln(progress, "Measuring direct TCP...")
		r.DirectGbps, err = directBulk(ctx, o)
	}
	if err == nil {
		fmt.Fprintln(progress, "Measuring throughput with encryption...")
		err = withPair(ctx, o, true, func(c pair) (err error) {
			r.Encrypted, err = scheduledBulk(ctx, c, o)
			return err
		})
	}
	for _, streams := range o.Busy {
		if err == nil && streams > 0 {
			fmt.Fprintf(progress, "Measuring %d busy streams...\n", streams)
			var b Busy
			b, err = measureBusy(ctx, o, streams)
			r.Busy = append(r.Busy, b)
		}
	}
	if err == nil && o.Peers > 0 {
		fmt.Fprintf(progress, "Measuring memory among %d peers...\n", o.Peers)
		r.Crowd, err = measureCrowd(ctx, o)
	}
	return err
}

func withCluster(ctx context.Context, o cluster.Options, use func(*cluster.Cluster) error) error {
	c, err := cluster.Start(ctx, o)
	if err != nil {
		return err
	}
	err = use(c)
	return errors.Join(err, c.Close())
}

func gbps(bytesPerSecond float64) float64 { return report.Round(bytesPerSecond * 8 / 1e9) }

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// cpuSeconds adds up the scheduler's own count, since an idle agent uses less than a tick. It is 0 without /proc.
func cpuSeconds(pid int) (seconds float64) {
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		stat, _ := thread.Schedstat()
		seconds += float64(stat.RunningNanoseconds) / 1e9
	}
	return seconds
}

func peakMegabytes(pid int) float64 {
	process, _ := procfs.NewProc(pid)
	status, _ := process.NewStatus()
	return report.Round(float64(status.VmHWM) / float64(coflow.MB))
}

// coresOver waits for d, and returns how many cores each process used meanwhile.
func coresOver(ctx context.Context, d time.Duration, pids ...int) ([]float64, error) {
	cores := make([]float64, len(pids))
	began := time.Now()
	for i, pid := range pids {
		cores[i] = cpuSeconds(pid)
	}
	err := sleep(ctx, d)
	for i, pid := range pids {
		cores[i] = (cpuSeconds(pid) - cores[i]) / time.Since(began).Seconds()
	}
	return cores, err
}

func idleCores(ctx context.Context, pid int, d time.Duration) (float64, error) {
	cores, err := coresOver(ctx, d, pid)
	return report.Round(100*cores[0]) / 100, err
}

// Print writes the result for people.
func (r *Result) Print(w io.Writer) {
	if r.DirectGbps > 0 {
		r.printStreams(w)
	}
	if r.Tunnel != nil {
		r.Tunnel.print(w, "connections through tunnels")
	}
	if r.InPlace != nil {
		r.InPlace.print(w, "connections in place")
	} else if r.NotInPlace != "" {
		fmt.Fprintf(w, "Nothing was scheduled in place: %s.\n", r.NotInPlace)
	}
}

func (r *Result) printStreams(w io.Writer) {
	t := report.NewTable(w)
	fmt.Fprintf(t, "%d streams capped at %g Gbps\tGbps\tof direct\tsender cores\treceiver cores\n", r.Streams, r.CapacityGbps)
	fmt.Fprintf(t, "direct TCP\t%.2f\t\t\t\n", r.DirectGbps)
	row := func(name string, b Bulk) {
		fmt.Fprintf(t, "%s\t%.2f\t%.0f%%\t%.2f\t%.2f\n", name, b.Gbps, 100*b.Gbps/r.DirectGbps, b.SenderCores, b.ReceiverCores)
	}
	row("through the agents", r.Bulk)
	row("the same, encrypted", r.Encrypted)
	fmt.Fprintln(t, "\t\t\t\t\na lone 10 MB, in ms\tp50\tmean\tp95\tp99")
	for i, s := range []report.Summary{r.DirectSmallMS, r.SmallMS, r.RegisterMS, r.TransferMS, r.CompleteMS} {
		name := [...]string{"direct TCP, no cap", "as a coflow", "  registering", "  until the last byte", "  until complete"}[i]
		fmt.Fprintf(t, "%s\t%.2f\t%.2f\t%.2f\t%.2f\n", name, s.P50, s.Mean, s.P95, s.P99)
	}
	t.Flush()
	if len(r.Busy) > 0 {
		fmt.Fprintln(t, "\nbusy streams of one process\tGbps\tsender cores\treceiver cores\tagent's MB\t10 MB beside them, p50 ms\tp99")
	}
	for _, b := range r.Busy {
		fmt.Fprintf(t, "%d\t%.2f\t%.2f\t%.2f\t%.0f\t%.2f\t%.2f\n", b.Streams, b.Gbps, b.SenderCores, b.ReceiverCores, b.PeakRSSMB, b.SmallMS.P50, b.SmallMS.P99)
	}
	t.Flush()
	fmt.Fprintf(w, "\nAn idle agent uses %.2f%% of a core.\n", 100*r.IdleCores)
	if c := r.Crowd; c != nil {
		fmt.Fprintf(w, "With %d streams to %d peers it took at most %.0f MB, and afterwards %.2f%% of a core with the links open.\n",
			c.Streams, c.Peers, c.PeakRSSMB, 100*c.IdleCores)
	}
}
