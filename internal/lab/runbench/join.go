package runbench

import (
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/clock"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/config"
	"github.com/shufflefair/shufflefair/internal/lab/audit"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/load"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

// A Seat is one host's place in a run on many machines.
type Seat struct {
	Host      string
	Port      uint16 // on which the hosts' load generators reach each other, by UDP
	Secret    string
	NotBefore time.Time
	Out       string // takes this host's part of the record
}

// A Part is what one host has to say of a run, beside its history and its digest.
type Part struct {
	Host     coflow.Host
	Workload string     // its fingerprint
	Run      record.Run // by the conductor's clock, with this host's Skew
	Began    time.Time  // by this machine's calendar
	Timings  []load.Timing
	Verified coflow.Bytes
	Machine  Machine
	Problems []string
	Wrong    bool // one of the problems is about wrong bytes
}

func (p *Part) unfinished() (n int) {
	for _, t := range p.Timings {
		if t.Complete == 0 {
			n++
		}
	}
	return n
}

// Print writes a few lines for people. The figures come from Merge.
func (p *Part) Print(w io.Writer) {
	fmt.Fprintf(w, "Host %d began at %s, timed %d coflows and checked %d bytes. Its clock is known to within %v.\n",
		p.Host, p.Began.UTC().Format(time.RFC3339Nano), len(p.Timings), p.Verified, p.Run.Skew)
	for _, problem := range p.Problems {
		fmt.Fprintln(w, "Problem:", problem)
	}
}

// Err is nil if this host's coflows finished and its bytes were right.
func (p *Part) Err() error {
	if p.Wrong {
		return load.ErrWrongBytes
	}
	if n := p.unfinished(); n > 0 {
		return fmt.Errorf("%d of this host's coflows did not finish", n)
	}
	return nil
}

const partSuffix = ".part.gz"

// fingerprint tells apart the workloads and scales that one might mix up.
func fingerprint(w *workload.Workload) string {
	var bytes coflow.Bytes
	for i := range w.Coflows {
		bytes += w.Coflows[i].Bytes()
	}
	return fmt.Sprintf("%d coflows of %d bytes on %d hosts over %v", len(w.Coflows), bytes, w.Hosts, w.Span())
}

// Join plays one host's share of a workload, together with the same call on every other host. It checks what can be
// checked here, in the events that the applications and the agent leave under the trial's Record.
func Join(ctx context.Context, t Trial, site Site, seat Seat) (*Part, error) {
	hosts, err := site.hosts(t.Workload.Hosts)
	if err != nil {
		return nil, err
	}
	roster, err := seat.roster(ctx, hosts)
	if err != nil {
		return nil, err
	}
	roster.Secret += fingerprint(t.Workload)
	s, err := site.attach(ctx, t, hosts, roster.Self)
	if err != nil {
		return nil, err
	}
	crew, err := load.NewCrew(s.ctx, s.player, roster)
	if err != nil {
		s.close()
		return nil, err
	}
	s.aside.Go(func() {
		<-s.ctx.Done()
		crew.Close()
	})
	gathering, cancel := context.WithTimeout(s.ctx, max(0, time.Until(seat.NotBefore))+4*t.Patience)
	defer cancel()
	part := &Part{Host: roster.Self, Workload: fingerprint(t.Workload), Run: t.describe(record.Real)}
	var origin coflow.Time
	if origin, part.Run.Start, err = crew.Gather(gathering); err != nil {
		s.close()
		return nil, err
	}
	part.Began = time.Now().Add(origin - clock.Now())
	if t.Settings.Policy == coflow.Default { // a baseline needs no excuse, and its many still coflows would pay for the pings
		s.aside.Go(func() {
			for _, stall := range crew.ProbePaths(s.ctx) {
				s.history.AddStall(stall)
			}
		})
	}
	part.Machine = s.play(origin)
	crew.Part(s.ctx)
	part.Problems, part.Wrong = tell(s.close())
	part.Timings, part.Verified = s.player.Timings(), s.player.Progress().Verified

	early, late := crew.Readings()
	local := calibrate(early, late)
	part.Run.End = local.ToRun(clock.Now())
	part.Run.Skew = max(early.RoundTrip, late.RoundTrip) + time.Microsecond // half for the readings, half for the line beyond them
	part.Run.RoundTrip = max(part.Run.RoundTrip, min(early.RoundTrip, late.RoundTrip))
	time.Sleep(leadIn) // for the agent's record to reach its file
	return part, s.handIn(part, local, seat)
}

func (seat Seat) roster(ctx context.Context, hosts []config.Host) (load.Roster, error) {
	self := slices.IndexFunc(hosts, func(h config.Host) bool { return h.Name == seat.Host })
	if self < 0 {
		return load.Roster{}, fmt.Errorf("%q is not among the cluster's first %d hosts, which the workload uses", seat.Host, len(hosts))
	}
	r := load.Roster{Self: coflow.Host(self), Secret: seat.Secret, NotBefore: seat.NotBefore}
	for i, h := range hosts {
		name, _, _ := net.SplitHostPort(h.Address)
		found, err := net.DefaultResolver.LookupNetIP(ctx, "ip", name)
		if err != nil {
			return r, fmt.Errorf("finding host %s: %w", h.Name, err)
		}
		r.Peers = append(r.Peers, netip.AddrPortFrom(found[0].Unmap(), seat.Port))
		// Many systems resolve their own name to loopback, so a host that has a name listens everywhere.
		if addr, _ := netip.ParseAddr(name); i == self {
			r.Listen = netip.AddrPortFrom(addr, seat.Port)
		}
	}
	return r, nil
}

// calibrate draws a line through two readings, unless they are too close to tell a drift from noise.
func calibrate(early, late load.Reading) record.Clock {
	from, to := early.At-early.Offset, late.At-late.Offset
	if to-from < 5*time.Second {
		return record.Clock{Offset: late.Offset}
	}
	drift := float64(late.Offset-early.Offset) / float64(to-from)
	return record.Clock{Offset: early.Offset - time.Duration(drift*float64(from)), Drift: drift}
}

// handIn saves the host's part, history and digest, all by the run's clock.
func (s *stage) handIn(part *Part, local record.Clock, seat Seat) error {
	for i, c := range s.history.Calls {
		s.history.Calls[i].Start, s.history.Calls[i].End = local.ToRun(c.Start), local.ToRun(c.End)
	}
	for i, stall := range s.history.Stalls {
		s.history.Stalls[i].Start, s.history.Stalls[i].End = local.ToRun(stall.Start), local.ToRun(stall.End)
	}
	if err := os.MkdirAll(seat.Out, 0o755); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(seat.Out, seat.Host+partSuffix))
	if err != nil {
		return err
	}
	zipped := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(zipped).Encode(part), zipped.Close(), file.Close(),
		s.history.Save(seat.Out, seat.Host), audit.Condense(part.Run, s.Record, local, seat.Out))
}

// LoadParts reads the parts anywhere under dir, in order of host.
func LoadParts(dir string) (parts []*Part, err error) {
	err = record.Visit(dir, partSuffix, func(r io.Reader) error {
		zipped, err := gzip.NewReader(r)
		if err != nil {
			return err
		}
		parts = append(parts, new(Part))
		return json.NewDecoder(zipped).Decode(parts[len(parts)-1])
	})
	if err == nil && len(parts) == 0 {
		err = fmt.Errorf("%s holds no host's part: copy there what each host wrote to --out", dir)
	}
	slices.SortFunc(parts, func(a, b *Part) int { return cmp.Compare(a.Host, b.Host) })
	return parts, err
}

// Merge makes one record and one result of the parts under dir. The faults are those that were injected from outside.
func Merge(dir string, parts []*Part, w *workload.Workload, faults []fault.Fault) (*Result, error) {
	run, r := parts[0].Run, &Result{Faults: faults, Began: parts[0].Began}
	var timings []load.Timing
	for i, part := range parts {
		if part.Workload != fingerprint(w) || part.Run.Start != run.Start || i > 0 && part.Host == parts[i-1].Host ||
			slices.ContainsFunc(part.Timings, func(t load.Timing) bool { return t.Index < 0 || t.Index >= len(w.Coflows) }) {
			return nil, fmt.Errorf("the part of host %d (%s) is of another workload or run, or is there twice", part.Host, part.Workload)
		}
		run.End, run.Skew, run.RoundTrip = max(run.End, part.Run.End), max(run.Skew, part.Run.Skew), max(run.RoundTrip, part.Run.RoundTrip)
		timings, r.Verified = append(timings, part.Timings...), r.Verified+part.Verified
		if part.Machine.PeakBusy >= r.Machine.PeakBusy {
			r.Machine = part.Machine
		}
		for _, problem := range part.Problems[:min(len(part.Problems), max(0, 10-len(r.Problems)))] {
			r.Problems = append(r.Problems, fmt.Sprintf("host %d: %s", part.Host, problem))
		}
		if part.Wrong {
			r.fatal = load.ErrWrongBytes
		}
	}
	if missing := w.Hosts - len(parts); missing > 0 {
		r.Problems = append(r.Problems, fmt.Sprintf("%d hosts left no part, and the coflows that they timed count as unfinished", missing))
	}
	var outside record.History
	for _, f := range faults {
		strike := cluster.Strike{Kind: f.Kind, Led: f.Kind.OnLeader() || f.Kind == fault.KillCoordinators, From: run.Start + f.Start, To: min(run.Start+f.End(), coflow.Never)}
		if f.Kind.OnAgent() {
			strike.Hosts = []int{f.Target}
		}
		outside.Faults = append(outside.Faults, effects(strike)...)
	}
	if err := errors.Join(run.Save(dir), outside.Save(dir, "faults")); err != nil {
		return nil, err
	}
	findings, err := audit.Dir(dir)
	if err != nil {
		return nil, err
	}
	r.sumUp(run, w, timings, findings)
	return r, r.Save(dir)
}
