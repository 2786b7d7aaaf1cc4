package runbench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/load"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// Kernel is what the kernel's counters say of the links. Beside payload they see the agents' own framing and
// credit and the coordinators' traffic, so they overstate what the promise is about.
type Kernel struct {
	LinkMbps float64 `json:"link_mbps"` // the most payload that TCP can put through a link
	Windows  int     `json:"windows"`
	// Busiest is the most that any link carried either way in about 100 ms, over the capacity that the agents were told.
	Busiest float64 `json:"busiest_100ms"`
	Egress  float64 `json:"busiest_egress"` // Busiest, of one side
	Ingress float64 `json:"busiest_ingress"`
}

// watchLinks slides a window over the counters until ctx ends.
func watchLinks(ctx context.Context, network *netns.Network, capacity coflow.Rate) *Kernel {
	k := &Kernel{LinkMbps: report.Round(float64(network.Goodput() / coflow.Mbps))}
	busiest := [2]*float64{coflow.Egress: &k.Egress, coflow.Ingress: &k.Ingress}
	// If the counters cannot be read, Windows shows it.
	_ = network.Watch(ctx, capacityWindow, capacityWindow/10, func(side coflow.Side, rate coflow.Rate) {
		*busiest[side] = max(*busiest[side], report.Round(float64(rate/capacity)))
		k.Windows++
	})
	k.Busiest = max(k.Egress, k.Ingress)
	return k
}

// RunTCP plays a workload on a testbed's network with no scheduler, under the named congestion control.
func RunTCP(ctx context.Context, t Trial, bed Testbed, congestion string) (*Result, error) {
	network := bed.Network
	board, err := newConnector(network, t.Workload.Hosts, serverPort, congestion)
	defer board.close()
	if err != nil {
		return nil, err
	}
	carrier, err := load.NewPlainTCP(t.Workload, board.connect)
	if err != nil {
		return nil, err
	}
	outside, err := startOutsideStreams(network, t.Workload.Hosts, bed.Outside)
	if err != nil {
		carrier.Close()
		return nil, err
	}
	defer outside.close()
	s := newSession(ctx, t)
	context.AfterFunc(s.ctx, carrier.Close)
	if err := s.makePlayer(carrier, nil); err != nil {
		s.close()
		return nil, err
	}
	run := t.describe(record.Emulated)
	r := new(Result)
	run.Policy = "tcp-" + congestion
	run.Start = clock.Now() + leadIn
	if len(bed.Outside) > 0 { // they get as long to fill the queues as they do beside agents
		run.Start += warmUp - leadIn
		time.Sleep(warmUp - leadIn)
	}
	s.background.Go(func() { r.Kernel = watchLinks(s.ctx, network, t.Workload.Link) })
	outsideMbps := outside.measure(run.Start)
	r.Machine = s.play(run.Start)
	r.OutsideMbps = outsideMbps()
	problems := s.close()
	return r, s.conclude(r, run, problems)
}

// serverPort is where each host of a network takes the jobs' connections.
const serverPort = 7337

// A connector makes both ends of connections between hosts.
type connector struct {
	network   *netns.Network
	dialer    net.Dialer
	listeners []net.Listener
	accepting context.Context // It ends once a listener has failed.
	fail      context.CancelCauseFunc

	mu       sync.Mutex
	arrivals map[[2]string]chan net.Conn // by the dialler's address and the listener's
}

func newConnector(network *netns.Network, hosts int, port uint16, congestion string) (*connector, error) {
	b := &connector{network: network, arrivals: map[[2]string]chan net.Conn{}}
	b.accepting, b.fail = context.WithCancelCause(context.Background())
	b.dialer.Control = func(_, _ string, socket syscall.RawConn) (err error) {
		if congestion == "" {
			return nil
		}
		if bad := socket.Control(func(fd uintptr) { err = netns.SetCongestionControl(fd, congestion) }); bad != nil || err != nil {
			return fmt.Errorf("choosing congestion control %q: %w", congestion, errors.Join(bad, err))
		}
		return nil
	}
	for h := range hosts {
		var listener net.Listener
		if err := network.On(h, func() (err error) {
			listener, err = netns.ListenTCP(netip.AddrPortFrom(network.Addr(h), port).String())
			return err
		}); err != nil {
			return b, err
		}
		b.listeners = append(b.listeners, listener)
		go func() { b.fail(b.accept(listener)) }()
	}
	return b, nil
}

func (b *connector) accept(listener net.Listener) error {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		b.arrival(conn.RemoteAddr(), conn.LocalAddr()) <- conn
	}
}

func (b *connector) arrival(from, to net.Addr) chan net.Conn {
	route := [2]string{from.String(), to.String()}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.arrivals[route] == nil {
		b.arrivals[route] = make(chan net.Conn, 1)
	}
	return b.arrivals[route]
}

func (b *connector) connect(src, dst coflow.Host) (sender, receiver net.Conn, err error) {
	if err := b.network.On(int(src), func() (err error) {
		sender, err = b.dialer.Dial("tcp", b.listeners[dst].Addr().String())
		return err
	}); err != nil {
		return nil, nil, err
	}
	// If the handshake's last packet was dropped, the listener hears of the connection only when TCP repeats itself.
	select {
	case receiver = <-b.arrival(sender.LocalAddr(), sender.RemoteAddr()):
		return sender, receiver, nil
	case <-b.accepting.Done():
		return nil, nil, errors.Join(context.Cause(b.accepting), sender.Close())
	case <-time.After(time.Minute):
		return nil, nil, errors.Join(fmt.Errorf("host %d did not accept a connection", dst), sender.Close())
	}
}

func (b *connector) close() {
	for _, listener := range b.listeners {
		listener.Close()
	}
}
