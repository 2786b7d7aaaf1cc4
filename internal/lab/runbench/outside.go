package runbench

import (
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A Route is the way of one outside stream: endless CUBIC traffic that no agent schedules, as HDFS or S3 would be.
type Route struct{ From, To coflow.Host }

// ParseRoute reads FROM:TO, which are the numbers of two of so many hosts.
func ParseRoute(text string, hosts int) (Route, error) {
	first, second, _ := strings.Cut(text, ":")
	from, errFrom := strconv.Atoi(first)
	to, errTo := strconv.Atoi(second)
	if errFrom != nil || errTo != nil || min(from, to) < 0 || max(from, to) >= hosts || from == to {
		return Route{}, fmt.Errorf("outside stream %q: write FROM:TO, with two different hosts from 0 to %d", text, hosts-1)
	}
	return Route{coflow.Host(from), coflow.Host(to)}, nil
}

// outsideStreams are a run's outside streams. Each sends as fast as TCP lets it.
type outsideStreams struct {
	conns    []net.Conn
	received atomic.Int64
	running  sync.WaitGroup
}

// startOutsideStreams opens a stream on each route. The caller closes them, unless there is an error.
func startOutsideStreams(network *netns.Network, hosts int, routes []Route) (*outsideStreams, error) {
	o := new(outsideStreams)
	if len(routes) == 0 {
		return o, nil
	}
	if network == nil {
		return nil, errors.New("outside streams need shaped links")
	}
	for _, route := range routes {
		sender, receiver, err := route.connect(network)
		if err != nil {
			o.close()
			return nil, fmt.Errorf("opening an outside stream: %w", err)
		}
		o.conns = append(o.conns, sender, receiver)
		o.running.Go(func() { keepUsing(sender.Write, new(atomic.Int64)) })
		o.running.Go(func() { keepUsing(receiver.Read, &o.received) })
	}
	return o, nil
}

// connect makes both ends of a connection.
func (r Route) connect(network *netns.Network) (sender, receiver net.Conn, err error) {
	listener, err := network.Listen(int(r.To), net.JoinHostPort(network.Addr(int(r.To)).String(), "0"))
	if err != nil {
		return nil, nil, err
	}
	defer listener.Close()
	err = network.On(int(r.From), func() (err error) {
		sender, err = dialerWith("cubic").Dial("tcp", listener.Addr().String())
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	receiver, err = listener.Accept()
	if err != nil {
		return nil, nil, errors.Join(err, sender.Close())
	}
	return sender, receiver, nil
}

// keepUsing reads or writes until the connection is closed, and counts the bytes.
func keepUsing(move func([]byte) (int, error), count *atomic.Int64) {
	buffer := make([]byte, 64<<10)
	for {
		n, err := move(buffer)
		count.Add(int64(n))
		if err != nil {
			return
		}
	}
}

// measure starts to count at origin. What it returns gives the streams' total rate since then, in Mbps.
func (o *outsideStreams) measure(origin coflow.Time) (mbps func() float64) {
	var before atomic.Int64
	time.AfterFunc(origin-clock.Now(), func() { before.Store(o.received.Load()) })
	return func() float64 {
		rate := float64(o.received.Load()-before.Load()) / (clock.Now() - origin).Seconds()
		return report.Round(rate / float64(coflow.Mbps))
	}
}

func (o *outsideStreams) close() {
	for _, conn := range o.conns {
		conn.Close()
	}
	o.running.Wait()
}
