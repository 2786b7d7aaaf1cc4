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
	"strconv"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/audit"
	"github.com/shufflefair/shufflefair/internal/lab/load"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A Participant is one host's place in a run on many machines.
type Participant struct {
	Host string
	// Port is the UDP port on which the hosts' load generators reach each other. If it is 0, each takes the number of its
	// agent's TCP port, so that several hosts can share a machine.
	Port uint16
	// Transports take the coflows in turn. With none, all use streams.
	Transports []load.Transport
	PlainTCP   string // If set, no scheduler is used, only TCP with this congestion control.
	// Drivers is on how many hosts each tenant's jobs run their drivers. If it is 0, that grows with the cluster.
	Drivers   int
	Secret    string
	NotBefore time.Time
	Out       string // takes this host's part of the record
	// Announce, if set, is told when the run will start, just before it does.
	Announce func(time.Time)
}

// hostsPerDriver keeps the coflows of one driver as few in a large cluster as in one of this size. With one driver for each
// tenant, a host of 1,000 would hand out 280 tickets a second, each to 20 hosts, which no engine's driver does.
const hostsPerDriver = 48

// A Part is what one host has to say of a run, beside its history and its digest.
type Part struct {
	Host     coflow.Host
	Workload string        // its fingerprint
	Run      record.Run    // by the timekeeper's clock, with this host's Skew
	Began    time.Time     // by this machine's calendar
	Absent   []coflow.Host `json:",omitempty"`
	Drivers  int           // of each tenant
	Traffic  load.Traffic
	Timings  []load.Timing
	Visits   []visit
	Calls    int     // to the coordinators, while coflows arrived
	Leader   *Leader `json:",omitempty"` // host 0 watches it
	Verified coflow.Bytes
	Machine  Machine
	Spent    *hostRecord `json:",omitempty"`
	Problems []string
	Wrong    bool // one of the problems is about wrong bytes

	Unscheduled bool            `json:",omitempty"` // The run was of plain TCP, and has nothing to audit.
	TCPSent     *report.Verdict `json:",omitempty"` // as in a Result, for this host's egress port
}

// A visit is a coflow's stay on one host, in microseconds of the run's clock since it was due.
type visit struct {
	Index    int   `json:"i"`
	Ticket   int64 `json:"c"`
	Opened   int64 `json:"o,omitempty"`
	LastByte int64 `json:"b,omitempty"`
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
	fmt.Fprintf(w, "Host %d timed %d coflows and checked %d bytes. Its clock is known to within %v.\n", p.Host, len(p.Timings), p.Verified, p.Run.Skew)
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
func Join(ctx context.Context, t Trial, site Site, seat Participant) (*Part, error) {
	hosts, err := site.hosts(t.Workload.Hosts)
	if err != nil {
		return nil, err
	}
	roster, err := seat.roster(ctx, hosts, seat.datagramPort)
	if err != nil {
		return nil, err
	}
	joined := clock.Now()
	own := *t.Workload
	own.Drivers = cmp.Or(seat.Drivers, max(1, own.Hosts/hostsPerDriver))
	t.Workload = &own
	part := &Part{Host: roster.Self, Drivers: own.Drivers, Workload: fingerprint(t.Workload), Run: t.describe(record.Real)}
	part.Run.Capacity = site.capacity(t.Workload)
	if seat.PlainTCP != "" {
		part.Run.Policy, part.Unscheduled = "tcp-"+seat.PlainTCP, true
	}
	roster.Secret += fmt.Sprint(part.Workload, part.Run.Policy, seat.Transports, t.Fetching, part.Drivers)
	s := newSession(ctx, t, roster.Self)
	pool, err := s.takeSeat(site, seat, hosts)
	if err != nil {
		s.close()
		return nil, err
	}
	exchange, err := load.NewExchange(s.ctx, s.player, roster)
	if err != nil {
		s.close()
		return nil, err
	}
	s.background.Go(func() {
		<-s.ctx.Done()
		exchange.Close()
	})
	origin, start, err := s.gather(exchange, pool)
	if err != nil {
		s.close()
		return nil, err
	}
	part.Run.Start = start.Origin
	part.Absent = start.Absent
	part.Began = time.Now().Add(origin - clock.Now())
	if seat.Announce != nil {
		seat.Announce(part.Began)
	}
	if roster.Self == 0 {
		s.background.Go(func() { part.Leader = watchLeader(s.ctx, site.Admin.Admin(), origin, origin+t.Workload.Span()) })
	}
	if pool != nil && !part.Unscheduled {
		s.background.Go(func() {
			judge := newSentJudge(site.capacity(t.Workload))
			pool.WatchEgress(s.ctx, len(hosts), func(at coflow.Time, rate coflow.Rate) { judge.see(at, roster.Self, coflow.Egress, rate) })
			part.TCPSent = judge.verdict(origin)
		})
	}
	if t.Settings.Policy == coflow.Default && !part.Unscheduled { // a baseline needs no excuse, and its many still coflows would pay for the pings
		s.background.Go(func() {
			for _, stall := range exchange.ProbePaths(s.ctx) {
				s.history.AddStall(stall)
			}
		})
	}
	spent := s.cpuOf(nil)
	part.Machine = s.play(origin, func() { exchange.Leave(s.ctx) })
	part.Machine.attribute(spent, s.cpuOf(nil), clock.Now()-origin)
	part.Problems, part.Wrong = describeProblems(s.close())
	part.Timings = s.player.Timings()
	part.Traffic = exchange.Traffic()
	part.Verified = s.player.Progress().Verified

	early, late := exchange.Readings()
	local := calibrate(early, late)
	part.Run.End = local.ToRun(clock.Now())
	part.Run.Skew = max(early.RoundTrip, late.RoundTrip) + audit.Grain // half for the readings, half for the line beyond them
	part.Run.RoundTrip = max(part.Run.RoundTrip, min(early.RoundTrip, late.RoundTrip))
	s.player.Visits(func(i int, cued, opened, lastByte coflow.Time) {
		since := func(at coflow.Time) int64 {
			return max(0, local.ToRun(at)-start.Origin-t.Workload.Coflows[i].At).Microseconds()
		}
		part.Visits = append(part.Visits, visit{i, since(cued), since(opened), since(lastByte)})
	})
	part.Spent = s.hostRecords(func(at coflow.Time) coflow.Time { return local.ToRun(at) - start.Origin })[roster.Self]
	time.Sleep(leadIn) // for the agent's record to reach its file
	return part, s.savePart(part, local, joined, seat)
}

// takeSeat makes the session's player. The pool is nil unless all flows use one.
func (s *session) takeSeat(site Site, seat Participant, hosts []config.Host) (*load.TCPPool, error) {
	if seat.isPooled() {
		return site.attachPooled(s, seat, hosts)
	}
	if err := site.attach(s, hosts); err != nil {
		return nil, err
	}
	return nil, s.serveConnections(site, seat, hosts)
}

// gather waits for the start, and meanwhile opens the pool's connections, if there is one.
func (s *session) gather(exchange *load.Exchange, pool *load.TCPPool) (origin coflow.Time, start load.Start, err error) {
	ctx, cancel := context.WithTimeout(s.ctx, max(0, time.Until(exchange.NotBefore))+time.Minute+4*s.Patience)
	defer cancel()
	if pool != nil && exchange.AwaitPlayers(ctx) {
		// A connection that is missing is dialled by the flow that needs it, which then tells of any error.
		s.background.Go(func() { _ = warmPool(pool, s.Workload, exchange.Self) })
	}
	return exchange.Gather(ctx)
}

// ServerPortOffset is how far above its agent's port a load generator listens for TCP connections.
const ServerPortOffset = 100

func (seat Participant) datagramPort(agents uint16) uint16 { return cmp.Or(seat.Port, agents) }

// serveConnections prepares the transports other than streams, if the run has any.
func (s *session) serveConnections(site Site, seat Participant, hosts []config.Host) error {
	if !slices.ContainsFunc(seat.Transports, func(t load.Transport) bool { return t != load.Streams }) {
		return nil
	}
	roster, err := seat.roster(s.ctx, hosts, func(agents uint16) uint16 { return agents + ServerPortOffset })
	if err != nil {
		return err
	}
	connections := &load.Connections{Transports: seat.Transports, Scheduled: s.scheduled, Servers: roster.Peers}
	connections.TunnelAPI = func() (string, error) {
		address, err := os.ReadFile(tunnel.AddressFile(site.Socket(hosts[roster.Self])))
		return strings.TrimSpace(string(address)), err
	}
	if _, err := connections.TunnelAPI(); err != nil {
		return fmt.Errorf("the agent takes no tunnels: list port %d in tunnel_ports: %w", roster.Listen.Port(), err)
	}
	return connections.Serve(s.ctx, s.player, roster.Listen)
}

// roster finds all hosts. Each is reached on the port that portFor makes of its agent's.
func (seat Participant) roster(ctx context.Context, hosts []config.Host, portFor func(agents uint16) uint16) (load.Roster, error) {
	self := slices.IndexFunc(hosts, func(h config.Host) bool { return h.Name == seat.Host })
	if self < 0 {
		return load.Roster{}, fmt.Errorf("%q is not among the cluster's first %d hosts, which the workload uses", seat.Host, len(hosts))
	}
	r := load.Roster{Self: coflow.Host(self), Secret: seat.Secret, NotBefore: seat.NotBefore}
	for i, h := range hosts {
		name, digits, _ := net.SplitHostPort(h.Address) // The configuration has been validated.
		agents, _ := strconv.ParseUint(digits, 10, 16)
		port := portFor(uint16(agents))
		found, err := net.DefaultResolver.LookupNetIP(ctx, "ip", name)
		if err != nil {
			return r, fmt.Errorf("finding host %s: %w", h.Name, err)
		}
		r.Peers = append(r.Peers, netip.AddrPortFrom(found[0].Unmap(), port))
		// Many systems resolve their own name to loopback, so a host that has a name listens everywhere.
		if addr, _ := netip.ParseAddr(name); i == self {
			r.Listen = netip.AddrPortFrom(addr, port)
		}
	}
	return r, nil
}

// calibrate draws a line through two readings, unless they are too close to tell a drift from noise.
func calibrate(early, late load.Reading) record.Clock {
	from := early.At - early.Offset
	to := late.At - late.Offset
	if to-from < 5*time.Second {
		return record.Clock{Offset: late.Offset}
	}
	drift := float64(late.Offset-early.Offset) / float64(to-from)
	return record.Clock{Offset: early.Offset - time.Duration(drift*float64(from)), Drift: drift}
}

// savePart saves the host's part, history and digest, all by the run's clock.
func (s *session) savePart(part *Part, local record.Clock, joined coflow.Time, seat Participant) error {
	for i, c := range s.history.Calls {
		s.history.Calls[i].Start = local.ToRun(c.Start)
		s.history.Calls[i].End = local.ToRun(c.End)
	}
	part.Calls = s.callsDuringArrivals(part.Run.Start)
	for i, stall := range s.history.Stalls {
		s.history.Stalls[i].Start = local.ToRun(stall.Start)
		s.history.Stalls[i].End = local.ToRun(stall.End)
	}
	if err := os.MkdirAll(seat.Out, 0o755); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(seat.Out, seat.Host+partSuffix))
	if err != nil {
		return err
	}
	zipped := gzip.NewWriter(file)
	if err := errors.Join(json.NewEncoder(zipped).Encode(part), zipped.Close(), file.Close()); err != nil || part.Unscheduled {
		return err
	}
	return errors.Join(s.history.Save(seat.Out, seat.Host), audit.Condense(part.Run, s.Record, local, joined, seat.Out))
}
