package load

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

const ms = time.Millisecond

var sample = &workload.Workload{Hosts: 3, Link: 1e9, Scale: 1, Tenants: []workload.Tenant{{Name: "t", Weight: 1}}, Coflows: []workload.Coflow{
	{ID: "plain", Flows: []workload.Flow{{Src: 0, Dst: 1, Bytes: 3*pageSize + 7}, {Src: 2, Dst: 1}}},
	{ID: "waves", At: 5 * ms, Flows: []workload.Flow{{Src: 1, Dst: 0, Bytes: 10}, {Src: 2, Dst: 0, Bytes: 10, After: 80 * ms}}},
	{ID: "paced", At: 5 * ms, Flows: []workload.Flow{{Src: 2, Dst: 0, Bytes: 6000, Produce: 1e5}}},
	{ID: "retried", At: 9 * ms, Flows: []workload.Flow{{Src: 1, Dst: 2, Bytes: 5000, RetryAt: 2000, Produce: 1e5}}},
}}

const sampleBytes = 3*pageSize + 7 + 20 + 6000 + 7000

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// pipedHosts is a Carrier with a pool on loopback for each of the sample's hosts.
type pipedHosts struct {
	Unscheduled
	pools     [3]*TCPPool
	Close     context.CancelFunc
	wordDelay time.Duration
	dials     sync.Map // It has each dialler and its server.
	ended     sync.Map // By coflow, a channel on which each flow's receiver sends once.
}

func pipes() *pipedHosts {
	ctx, stop := context.WithCancel(context.Background())
	p := &pipedHosts{Close: stop}
	for h := range p.pools {
		p.pools[h] = NewTCPPool(ctx, func(dst coflow.Host) (*net.TCPConn, error) {
			p.dials.Store([2]coflow.Host{coflow.Host(h), dst}, true)
			sender, receiver := tcpPair()
			p.pools[dst].take(receiver)
			return sender, nil
		})
	}
	return p
}

func (p *pipedHosts) words(link io.Writer) io.Writer {
	return writerFunc(func(word []byte) (int, error) {
		time.Sleep(p.wordDelay)
		return link.Write(word)
	})
}

func (p *pipedHosts) endings(id coflow.ID) chan error {
	endings, _ := p.ended.LoadOrStore(id, make(chan error, 10))
	return endings.(chan error)
}

func (p *pipedHosts) Send(ctx context.Context, s Stream) (Sender, error) {
	return p.pools[s.Src].Send(ctx, s)
}

func (p *pipedHosts) Receive(ctx context.Context, s Stream, to io.Writer) error {
	err := p.pools[s.Dst].Receive(ctx, s, to)
	if err == nil {
		p.endings(s.Key.Coflow) <- nil
	}
	return err
}

func (p *pipedHosts) Abandon(_ context.Context, _ *workload.Coflow, a Admission) {
	p.endings(a.ID) <- errFlowFailed
}

func (p *pipedHosts) Finish(ctx context.Context, c *workload.Coflow, a Admission) error {
	for range c.Flows {
		if err := <-p.endings(a.ID); err != nil {
			return err
		}
	}
	select {
	case <-a.received:
		return nil
	case err := <-p.endings(a.ID):
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func checkTimes(t *testing.T, timings []Timing) {
	t.Helper()
	for i, o := range Outcomes(sample, timings) {
		if !o.Finished || o.CCT < o.Ideal && o.Ideal > 10*ms {
			t.Errorf("%s: finished %v after %v, and physics allows no less than %v", sample.Coflows[i].ID, o.Finished, o.CCT, o.Ideal)
		}
	}
}

func playAll(t *testing.T, carrier Carrier, tcp *pipedHosts) (*Player, []error) {
	p := must(NewPlayer(sample, carrier, map[coflow.Host]*record.App{0: nil, 1: nil, 2: nil}))
	p.Play(t.Context(), clock.Now())
	p.AwaitSenders(100 * ms)
	tcp.Close()
	return p, p.Close()
}

func TestPlayKeepsWavesPaceAndRetries(t *testing.T) {
	tcp := pipes()
	p, _ := playAll(t, tcp, tcp)
	checkTimes(t, p.Timings())
	if got := p.Progress(); got != (Progress{4, 4, sampleBytes}) {
		t.Errorf("got %+v, want %d bytes", got, sampleBytes)
	}
}

// A meddler changes the first flow's bytes on their way to the application.
type meddler struct {
	*pipedHosts
	change func([]byte) []byte
}

func (m meddler) Receive(ctx context.Context, s Stream, to io.Writer) error {
	if s.Src != 0 {
		return m.pipedHosts.Receive(ctx, s, to)
	}
	var whole bytes.Buffer
	err := m.pipedHosts.Receive(ctx, s, &whole)
	_, wrong := to.Write(m.change(whole.Bytes()))
	return errors.Join(err, wrong)
}

func TestReceiversCatchEveryKindOfWrongBytes(t *testing.T) {
	for name, change := range map[string]func([]byte) []byte{
		"a flipped bit":  func(b []byte) []byte { b[len(b)-1] ^= 1; return b },
		"a short stream": func(b []byte) []byte { return b[:len(b)-1] },
		"a byte more":    func(b []byte) []byte { return append(b, 0) },
		"swapped pages":  func(b []byte) []byte { return slices.Concat(b[pageSize:2*pageSize], b[:pageSize], b[2*pageSize:]) },
	} {
		tcp := pipes()
		if _, problems := playAll(t, meddler{tcp, change}, tcp); !errors.Is(errors.Join(problems...), ErrWrongBytes) {
			t.Errorf("%s: %v", name, problems)
		}
	}
}

func TestPayloadDiffersByCoflowFlowAndAttempt(t *testing.T) {
	key := coflow.FlowKey{Coflow: 1, Flow: 1, Attempt: 1}
	for _, other := range []coflow.FlowKey{{Coflow: 2, Flow: 1, Attempt: 1}, {Coflow: 1, Attempt: 1}, {Coflow: 1, Flow: 1}} {
		if belongs(other, 0, payload(key, 0, 16)) {
			t.Errorf("the bytes of %v pass for those of %v", key, other)
		}
	}
}

// relay passes datagrams on to an address, so many copies of each.
func relay(t *testing.T, to *netip.AddrPort, ready <-chan struct{}, copies func(count int) int) netip.AddrPort {
	conn := must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	t.Cleanup(func() { conn.Close() })
	go func() {
		<-ready
		for buffer, count := make([]byte, 2048), 1; ; count++ {
			n, err := conn.Read(buffer)
			if err != nil {
				return
			}
			for range copies(count) {
				_, _ = conn.WriteToUDPAddrPort(buffer[:n], *to)
			}
		}
	}()
	return conn.LocalAddr().(*net.UDPAddr).AddrPort()
}

// exchanges joins a player for each of the sample's hosts, through relays.
func exchanges(ctx context.Context, t *testing.T, carrier Carrier, copies func(count int) int) (exchanges [3]*Exchange) {
	ready := make(chan struct{})
	defer close(ready)
	var listening, peers [3]netip.AddrPort
	for h := range peers {
		peers[h] = relay(t, &listening[h], ready, copies)
	}
	for h := range coflow.Host(3) {
		p := must(NewPlayer(sample, carrier, map[coflow.Host]*record.App{h: nil}))
		exchanges[h] = must(NewExchange(ctx, p, Roster{Self: h, Listen: netip.MustParseAddrPort("127.0.0.1:0"), Peers: peers[:], Secret: "s"}))
		listening[h] = exchanges[h].conn.LocalAddr().(*net.UDPAddr).AddrPort()
	}
	return exchanges
}

// A sluggard is a scheduler that never delivers.
type sluggard struct{ Carrier }

func (sluggard) Receive(ctx context.Context, _ Stream, _ io.Writer) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestAStillFlowIsExcusedOnlyIfItsPathIsStillToo(t *testing.T) {
	const length = 3 * time.Second
	for _, copies := range []int{0, 1} {
		ctx, stop := context.WithTimeout(t.Context(), length)
		exchanges := exchanges(ctx, t, sluggard{}, func(int) int { return copies })
		go exchanges[1].player.receive(ctx, transfers(Admission{}, 0, workload.Flow{Src: 2, Dst: 1}))
		var excused time.Duration
		for _, s := range exchanges[1].ProbePaths(ctx) {
			excused += s.End - s.Start
			if *s.Peer != 2 {
				t.Errorf("host %d sends nothing, yet its path was probed", *s.Peer)
			}
		}
		// A busy machine may truly stall for a moment, but with more than a second left over the audit finds a breach.
		if healthy := copies > 0; healthy != (length-excused > 1500*ms) {
			t.Errorf("path healthy: %v, and %v of %v excused", healthy, excused, length)
		}
		stop()
		for _, c := range exchanges {
			c.Close()
			c.player.Close()
		}
	}
}

func TestPlayersPlayEachFlowOnceThoughDatagramsAreLostAndDoubled(t *testing.T) {
	testenv.Long(t)
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	tcp := pipes()
	exchanges := exchanges(ctx, t, tcp, func(count int) int { return [...]int{2, 0, 0}[count%3] })
	var hosts sync.WaitGroup
	for _, c := range exchanges {
		hosts.Go(func() {
			origin, _, err := c.Gather(ctx)
			if err != nil {
				t.Error(err)
				return
			}
			c.player.Play(ctx, origin)
			c.Leave(ctx)
			if early, _ := c.Readings(); early.Offset.Abs() > early.RoundTrip/2+1 {
				t.Errorf("host %d shares the timekeeper's clock, yet read %+v", c.Self, early)
			}
		})
	}
	hosts.Wait()
	stop()
	tcp.Close()
	var timings []Timing
	var verified coflow.Bytes
	for _, c := range exchanges {
		c.Close()
		c.player.Close()
		timings = append(timings, c.player.Timings()...)
		verified = verified + c.player.Progress().Verified
	}
	checkTimes(t, timings)
	if verified != sampleBytes {
		t.Errorf("%d bytes arrived, want %d", verified, sampleBytes)
	}
}
