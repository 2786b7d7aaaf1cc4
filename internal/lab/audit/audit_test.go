package audit

import (
	"bytes"
	"compress/gzip"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/sched/trace"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// writeEvents puts the events of the hosts that keep picks into files, as their clocks would stamp them.
func (s *scene) writeEvents(t *testing.T, dir string, offset time.Duration, keep func(coflow.Host) bool) {
	writers := map[[2]int]*record.Writer{}
	for _, e := range s.sorted() {
		if !keep(e.host) {
			continue
		}
		key := [2]int{int(e.host), 0}
		open := record.OpenGate
		if e.Kind >= record.Opened {
			key[1] = 1
			open = record.OpenApp
		}
		if writers[key] == nil {
			w, err := open(dir, e.host)
			must(t, err)
			writers[key] = w
		}
		e.At = e.At + offset
		e.Until = e.Until + offset
		writers[key].Trace(&e.Event)
	}
	for _, w := range writers {
		must(t, w.Close())
	}
}

func (s *scene) auditDir(t *testing.T, dir string) report.Findings {
	must(t, s.run.Save(dir))
	must(t, s.history.Save(dir, "test"))
	findings, err := Dir(dir)
	must(t, err)
	return findings
}

// faultyScene is fullScene with a burst and a stall in it.
func faultyScene() *scene {
	s := fullScene()
	s.job("ads").send(40*sec, 3, 1, 1e9).serve(40*sec, 41*sec, 1100)
	return s
}

func TestEveryPathGivesTheSameFindings(t *testing.T) {
	s := faultyScene()
	a := s.feed()
	want := a.Finish(s.run.End, &s.history)
	if len(want.Broken()) < 2 {
		t.Fatalf("only %v broke", want.Broken())
	}

	digests := t.TempDir()
	events := t.TempDir()
	must(t, a.Save(digests))
	fromDigests, err := Dir(digests)
	must(t, err)
	s.writeEvents(t, events, 0, func(coflow.Host) bool { return true })

	for name, got := range map[string]report.Findings{"digests": fromDigests, "events": s.auditDir(t, events), "threads": s.auditInThreads()} {
		if !reflect.DeepEqual(got, want) {
			t.Errorf("from %s:\n%+v\nwant\n%+v", name, got, want)
		}
	}
}

// auditInThreads feeds each host from its own goroutine, 70 ms at a time.
func (s *scene) auditInThreads() report.Findings {
	a := New(s.run)
	byHost := make([][]hostEvent, s.run.Hosts)
	for _, e := range s.sorted() {
		byHost[e.host] = append(byHost[e.host], e)
	}
	for until := epoch; until <= s.run.End; until += 70 * ms {
		var feeders sync.WaitGroup
		for h := range byHost {
			feeders.Go(func() {
				for ; len(byHost[h]) > 0 && byHost[h][0].At < until; byHost[h] = byHost[h][1:] {
					a.Host(coflow.Host(h), record.Clock{}).Trace(&byHost[h][0].Event)
				}
			})
		}
		feeders.Wait()
		a.Settle()
	}
	return a.Finish(s.run.End, &s.history)
}

func TestMachinesWithTheirOwnClocks(t *testing.T) {
	gather := func(s *scene, skew, wrongBy time.Duration) report.Findings {
		s.run.Skew = skew
		all := t.TempDir()
		for machine := range coflow.Host(s.run.Hosts) {
			dir := t.TempDir()
			offset := time.Duration(machine) * time.Hour
			s.writeEvents(t, dir, offset, func(h coflow.Host) bool { return h == machine })
			must(t, Condense(s.run, dir, record.Clock{Offset: offset + wrongBy*time.Duration(1-2*int(machine%2))}, always, all))
		}
		return s.auditDir(t, all)
	}
	clean := gather(fullScene(), 50*ms, 50*ms)
	for _, name := range report.Promises {
		if v := clean.Promises[name]; !v.Held || v.Checked == 0 {
			t.Errorf("%s: %+v", name, v)
		}
	}
	if got, want := gather(faultyScene(), 50*ms, 50*ms).Broken(), faultyScene().audit().Broken(); !reflect.DeepEqual(got, want) {
		t.Errorf("with clocks 100 ms apart %v broke, want %v", got, want)
	}
	wild := gather(faultyScene(), record.Unsynchronised, 10*time.Minute)
	if !reflect.DeepEqual(wild.Broken(), []string{report.PortCapacity}) || wild.Promises[report.Progress].Checked != 0 {
		t.Errorf("with clocks set wrong only a host's own checks can be made: %+v", wild.Promises)
	}
}

func TestAnEarlierRunOnTheSameAgentsIsLeftOut(t *testing.T) {
	s := faultyScene()
	dir := t.TempDir()
	out := t.TempDir()
	s.writeEvents(t, dir, 0, func(coflow.Host) bool { return true })
	later := newScene(10 * sec)
	later.run.Start = s.run.End + sec
	later.run.End = s.run.End + 11*sec
	must(t, Condense(later.run, dir, record.Clock{}, s.run.End, out))
	for name, v := range later.auditDir(t, out).Promises {
		if !v.Held || v.Checked != 0 {
			t.Errorf("%s: %+v", name, v)
		}
	}
}

func TestStalenessEndsWithTheLeaseThatAnswers(t *testing.T) {
	s := newScene(sec)
	s.emit(1, 100*ms, trace.Event{Kind: trace.Changed})
	s.emit(1, 110*ms, trace.Event{Kind: trace.Answered, Until: epoch + 99*ms})
	s.emit(2, 120*ms, trace.Event{Kind: trace.Answered, Until: epoch + 115*ms})
	s.emit(1, 130*ms, trace.Event{Kind: trace.Answered, Until: epoch + 105*ms})
	s.emit(3, 200*ms, trace.Event{Kind: trace.Changed})
	s.emit(3, 700*ms, trace.Event{Kind: trace.Answered, Until: epoch}) // and none ever answers it
	if got := s.audit().Staleness; got.P50 < 30 || got.P50 > 31 || got.P99 < 500 || got.P99 > 505 {
		t.Errorf("got %+v, want 30 and 500 ms", got)
	}
}

func TestCapacityIsOnTheGatesOwnClock(t *testing.T) {
	s := newScene(2 * sec)
	s.run.Skew = ms
	s.job("ads").send(0, 0, 1, 1e9).serve(0, sec, 1050)
	a := New(s.run)
	for _, e := range s.sorted() {
		a.Host(e.host, record.Clock{Drift: 200e-6}).Trace(&e.Event)
	}
	if v := a.Finish(s.run.End, &s.history).Promises[report.PortCapacity]; !v.Held || v.Worst != 1.05 {
		t.Errorf("%+v", v)
	}
}

func TestAKilledAgentsLostTailIsNoViolation(t *testing.T) {
	s := newScene(10 * sec)
	f := s.job("ads").open(0, 0, 1)
	for at := sec; at < 10*sec; at += 2 * sec {
		f.atSender(at, record.Ready, f.offset+100, 0)
		f.frame(at+ms, 100)
	}
	dir := t.TempDir()
	s.writeEvents(t, dir, 0, func(coflow.Host) bool { return true })
	paths, _ := filepath.Glob(filepath.Join(dir, "hosts", "0-gate-*"))
	text, err := os.ReadFile(paths[0])
	must(t, err)
	for length := len(text); length > 25; length -= 7 {
		must(t, os.Truncate(paths[0], int64(length)))
		if findings := s.auditDir(t, dir); findings.Err() != nil {
			t.Fatalf("cut at %d of %d: %+v", length, len(text), findings.Promises)
		}
	}
}

// TestEntitlementAgainstNaive works out each tenant's entitlement a millisecond at a time, straight from its definition.
func TestEntitlementAgainstNaive(t *testing.T) {
	type plan struct {
		tenant   string
		ports    [2]int
		from, to coflow.Time
		left     float64
	}
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newScene(3 * sec)
		s.run.RoundTrip = ms
		var plans []*plan
		for range 30 {
			src := random.IntN(4)
			dst := random.IntN(4)
			from := time.Duration(random.IntN(2000)) * ms
			p := &plan{[]string{"ads", "search"}[random.IntN(2)], [2]int{2 * src, 2*dst + 1}, from, from + time.Duration(1+random.IntN(1000))*ms, float64(1 + random.IntN(50_000))}
			s.job(p.tenant).send(p.from, coflow.Host(src), coflow.Host(dst), coflow.Bytes(p.left)).end(p.to, false, false)
			plans = append(plans, p)
		}
		want := map[string]float64{}
		for now := coflow.Time(0); now < 3*sec; now += ms {
			var crowd [8]map[string]float64
			for port := range crowd {
				crowd[port] = map[string]float64{}
			}
			for _, p := range plans {
				if p.from <= now && now < p.to {
					crowd[p.ports[0]][p.tenant]++
					crowd[p.ports[1]][p.tenant]++
				}
			}
			for _, p := range plans {
				if now < p.from+12*ms || now >= p.to {
					continue
				}
				due := p.left
				for _, port := range p.ports {
					weights := 0.0
					for tenant := range crowd[port] {
						weights += s.run.Weights[tenant]
					}
					due = min(due, 100*s.run.Weights[p.tenant]/weights/crowd[port][p.tenant])
				}
				p.left -= due
				want[p.tenant] += due
			}
		}
		for tenant, got := range s.audit().Shares {
			if math.Abs(float64(got.Entitled)-want[tenant]) > 4 {
				t.Errorf("seed %d: %s is entitled to %d, want %.0f", seed, tenant, got.Entitled, want[tenant])
			}
		}
	}
}

func TestBusiestWindowAgainstNaive(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	p := newPort(0, coflow.Egress, capacity, 0.1)
	var grants []grant
	var now coflow.Time
	var want coflow.Bytes
	for range 3000 {
		now += time.Duration(random.IntN(1+random.IntN(4))) * ms
		grants = append(grants, grant{at: now, bytes: coflow.Bytes(random.IntN(1000))})
		p.grant(now, now, grants[len(grants)-1].bytes, nil, false)
	}
	for i, first := range grants {
		var sum coflow.Bytes
		for _, g := range grants[i:] {
			if g.at < first.at+rateWindow {
				sum += g.bytes
			}
		}
		want = max(want, sum)
	}
	if p.capacity.most != want {
		t.Errorf("busiest window has %d bytes, want %d", p.capacity.most, want)
	}
}

// FuzzDigest also merges what it has decoded, so that no digest can crash a check.
func FuzzDigest(f *testing.F) {
	s := newScene(3 * sec)
	j := s.job("ads")
	j.send(0, 0, 0, 1e6).serve(0, sec, 1100)
	j.seal(ms)
	s.fault(record.LeaderLost, 2*sec, 3*sec)
	j.get(2500*ms, coflow.Complete, 1)
	a := s.feed()
	a.Finish(s.run.End, &s.history)
	zipped, err := gzip.NewReader(bytes.NewReader(a.digests[0].encode()))
	must(f, err)
	seed, err := io.ReadAll(zipped)
	must(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, text []byte) {
		if d, err := decodeDigest(text, s.run.Hosts); err == nil {
			a := New(s.run)
			a.digests[d.host] = d
			a.Finish(s.run.End, &s.history)
		}
	})
}

// BenchmarkDigest reports the time for one event. Each frame makes five, on hosts that serve 64 flows in turn.
func BenchmarkDigest(b *testing.B) {
	run := newScene(0).run
	run.Hosts = 16
	run.Start = 0
	a := New(run)
	b.ReportAllocs()
	var e trace.Event
	for i := range b.N / 5 {
		if i%1600 == 0 {
			a.Settle()
		}
		src := coflow.Host(i % 16)
		flow := i / 16 % 64
		dst := (src + coflow.Host(flow)) % 16
		e = trace.Event{At: time.Duration(i) * ms / 16, Flow: coflow.FlowKey{Coflow: coflow.ID(flow), Flow: coflow.FlowID(src)}, Peer: dst, Offset: coflow.Bytes(i / 1024 * 100), Bytes: 100}
		for _, step := range [...]struct {
			host coflow.Host
			side coflow.Side
			kind trace.Kind
		}{{dst, 1, trace.Granted}, {src, 0, trace.Granted}, {src, 0, trace.Sent}, {dst, 1, trace.Received}, {dst, 1, record.Took}} {
			e.Side = step.side
			e.Kind = step.kind
			a.Host(step.host, record.Clock{}).Trace(&e)
		}
	}
}
