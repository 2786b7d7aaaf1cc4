package load

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

func tcpPair() (near, far *net.TCPConn) {
	listener := must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	near = must(net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr)))
	far = must(listener.AcceptTCP())
	return near, far
}

func playOnExecutors(t *testing.T, registry Registry, route Route, tcp *pipedHosts) (*Player, error) {
	executors := &Executors{Lost: func(err error) { t.Error(err) }}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	context.AfterFunc(ctx, tcp.Close)
	for h := range coflow.Host(sample.Hosts) {
		near, far := tcpPair()
		defer near.Close()
		defer far.Close()
		executors.Links = append(executors.Links, near)
		heard, said := tcpPair()
		defer heard.Close()
		defer said.Close()
		go executors.HearWords(heard)
		go (&Executor{Host: h, Hosts: sample.Hosts, Route: route, Words: map[coflow.Host]io.Writer{0: tcp.words(said)}}).Serve(ctx, stop, far)
	}
	p := must(executors.NewPlayer(sample, registry))
	p.Play(t.Context(), clock.Now())
	return p, errors.Join(p.Close()...)
}

func TestExecutorsKeepWavesPaceAndRetries(t *testing.T) {
	tcp := pipes()
	p, problems := playOnExecutors(t, new(Unscheduled), tcp, tcp)
	checkTimes(t, p.Timings())
	if got := p.Progress(); got != (Progress{4, 4, sampleBytes}) || problems != nil {
		t.Errorf("got %+v and %v, want %d bytes", got, problems, sampleBytes)
	}
}

func TestReceiversThatFetchKeepWavesPaceAndRetries(t *testing.T) {
	tcp := pipes()
	for _, pool := range tcp.pools {
		pool.Fetching = true
	}
	p, problems := playOnExecutors(t, new(Unscheduled), tcp, tcp)
	checkTimes(t, p.Timings())
	if got := p.Progress(); got != (Progress{4, 4, sampleBytes}) || problems != nil {
		t.Errorf("got %+v and %v, want %d bytes", got, problems, sampleBytes)
	}
	if _, dialled := tcp.dials.Load([2]coflow.Host{0, 2}); !dialled {
		t.Error("host 0 did not dial host 2, to which it sends nothing, for the flows that come from there")
	}
}

func TestAJobIsTimedUntilItHearsTheLastWord(t *testing.T) {
	const delay = 200 * ms
	tcp := pipes()
	tcp.wordDelay = delay
	p, problems := playOnExecutors(t, new(Unscheduled), tcp, tcp)
	for _, timing := range p.Timings() {
		if timing.LastByte == 0 || timing.Complete < timing.LastByte+delay || problems != nil {
			t.Errorf("with words that take %v, a job saw %+v and %v", delay, timing, problems)
		}
	}
}

func TestDriversHearOfWrongBytes(t *testing.T) {
	tcp := pipes()
	p, problems := playOnExecutors(t, new(Unscheduled), meddler{tcp, func(b []byte) []byte { return b[1:] }}, tcp)
	if !errors.Is(problems, ErrWrongBytes) || p.Timings()[0].Complete != 0 {
		t.Errorf("the job ended with %+v and %v", p.Timings()[0], problems)
	}
}

// outOfFiles is a Route that can open no connection.
type outOfFiles struct {
	Route
	abandoned atomic.Bool
}

func (*outOfFiles) Send(context.Context, Stream) (Sender, error) { return nil, syscall.EMFILE }

func TestAConnectionThatNeverOpenedAbandonsItsCoflowBeforeTheSeal(t *testing.T) {
	route := new(outOfFiles)
	p := must(newWorker(nil, 2, map[coflow.Host]*record.App{0: nil}))
	ctx, stop := context.WithCancel(t.Context())
	p.openStage(ctx, stage{handOver: handOver{Admission: Admission{Connections: true}}, flows: slices.All([]workload.Flow{{Dst: 1}}), route: route, abandon: func() { route.abandoned.Store(true) }})
	if !route.abandoned.Load() {
		t.Error("the job would seal a coflow that lacks a flow")
	}
	stop()
	p.close()
}

// A crampedAgent takes one order on each connection, and the second connection cannot be made for want of a file.
type crampedAgent struct{ calls atomic.Int64 }

func (a *crampedAgent) RoundTrip(*http.Request) (*http.Response, error) {
	if a.calls.Add(1) == 2 {
		return nil, syscall.EMFILE
	}
	program, agent := tcpPair()
	go func() {
		defer agent.Close()
		var order tunnel.Order
		if json.NewDecoder(agent).Decode(&order) == nil {
			_ = json.NewEncoder(agent).Encode(tunnel.Event{ID: order.ID})
		}
	}()
	return &http.Response{StatusCode: http.StatusSwitchingProtocols, Body: program}, nil
}

func TestAReleaseThatFindsNoFileLosesNoBytes(t *testing.T) {
	near, far := tcpPair()
	agent := new(crampedAgent)
	route := NewTCPPool(t.Context(), func(coflow.Host) (*net.TCPConn, error) { return near, nil })
	route.Agent = &tunnel.Caller{API: "agent", HTTP: &http.Client{Transport: agent}}
	route.take(far)
	var got bytes.Buffer
	received := make(chan error, 1)
	go func() { received <- route.Receive(t.Context(), Stream{}, &got) }()
	sender := must(route.Send(t.Context(), Stream{}))
	must(sender.Write([]byte("payload")))
	if err := sender.Close(); err != nil {
		t.Fatal(err)
	}
	if err := <-received; err != nil || got.String() != "payload" || agent.calls.Load() != 3 {
		t.Errorf("after %d calls the reader has %q and %v", agent.calls.Load(), got.String(), err)
	}
}

func TestAnExcessThatStraddlesHalfAWindowIsSeenAmongManyHosts(t *testing.T) {
	const hosts, burst = 100, 1000
	period := SentWindow / ticksPerWindow
	ledger := make(sentLedger, hosts)
	var peak coflow.Rate
	for host := range hosts {
		var readings []sentReading
		for at := coflow.Time(0); at < 3*SentWindow; at += period {
			totals := make([]coflow.Bytes, hosts)
			for _, sentAt := range []coflow.Time{45 * ms, 105 * ms} { // No window that starts at 0 or 50 ms has both.
				if host == 1 && at > sentAt {
					totals[0] += burst
				}
			}
			readings = append(readings, sentReading{int64(at / period), at, at, totals})
		}
		ledger.add(host, readings, func(_ coflow.Time, _ coflow.Host, _ coflow.Side, rate coflow.Rate) { peak = max(peak, rate) })
	}
	if got := peak.Over(SentWindow); got != 2*burst {
		t.Errorf("the busiest window had %d bytes, want %d", got, 2*burst)
	}
}

func TestWhatTwoHostsSendIsSummedAtTheirReceiver(t *testing.T) {
	ledger := make(sentLedger, 3)
	var peaks [3][2]coflow.Rate
	for host := range ledger {
		var readings []sentReading
		for tick := int64(host); tick < 20; tick++ { // The executors start one after another.
			at := coflow.Time(tick) * 10 * ms
			readings = append(readings, sentReading{tick, at, at, []coflow.Bytes{coflow.Bytes(tick) * coflow.Bytes(host), 0, 0}})
		}
		ledger.add(host, readings, func(_ coflow.Time, host coflow.Host, side coflow.Side, rate coflow.Rate) {
			peaks[host][side] = max(peaks[host][side], rate)
		})
	}
	if want := [3][2]coflow.Rate{{coflow.Ingress: 300}, {coflow.Egress: 100}, {coflow.Egress: 200}}; peaks != want {
		t.Errorf("got %v, want %v", peaks, want)
	}
}
