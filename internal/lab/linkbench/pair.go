package linkbench

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

const (
	smallSize = 10_000_000
	warmUp    = 5 // rounds that are not counted
	// smallGap lets the tenant's allowance refill, so that every round is a lone coflow and not part of a flood.
	smallGap = 12
	// leastGap lets every process go to sleep between two rounds.
	leastGap = 5 * time.Millisecond
)

// A pair is a cluster of two hosts, and a client on each.
type pair struct {
	*cluster.Cluster
	from, to *client.Client
}

func withPair(ctx context.Context, o Options, encrypt bool, use func(pair) error) error {
	edit := func(c *config.Cluster) { c.EncryptPayload = encrypt }
	return withCluster(ctx, cluster.Options{Hosts: 2, Capacity: coflow.Rate(o.Capacity), Prioritize: o.Prioritize, Edit: edit}, func(c *cluster.Cluster) error {
		return use(pair{c, c.Client(cluster.DefaultTenant, 0), c.Client(cluster.DefaultTenant, 1)})
	})
}

// A worker keeps one end of a stream busy until that fails, and adds what it reads to total.
type worker func(total *atomic.Int64) error

// bothEnds returns the workers of a stream.
func bothEnds(w io.Writer, r io.Reader) []worker {
	return []worker{
		func(*atomic.Int64) error { return produce(w, math.MaxInt) },
		func(total *atomic.Int64) error {
			_, err := consume(r, 0, total)
			return err
		},
	}
}

type step func(context.Context) error

// saturate measures the throughput of some streams, and what any agents spend on them. It then runs the further steps, while the
// streams are still busy. They must end with the context that they are opened with.
func saturate(ctx context.Context, o Options, agents []int, open func(context.Context) ([]worker, error), further ...step) (b Bulk, err error) {
	ctx, stop := context.WithCancelCause(ctx)
	var streams sync.WaitGroup
	defer streams.Wait()
	defer stop(nil)
	workers, err := open(ctx)
	if err != nil {
		return b, err
	}
	var total atomic.Int64
	for _, work := range workers {
		streams.Go(func() { stop(errors.Join(errors.New("a stream ended"), work(&total))) })
	}
	if err := sleep(ctx, min(o.Duration/2, time.Second)); err != nil {
		return b, err
	}
	before := total.Load()
	began := time.Now()
	cores, err := coresOver(ctx, o.Duration, agents...)
	b.Gbps = gbps(float64(total.Load()-before) / time.Since(began).Seconds())
	if agents != nil {
		b.SenderCores = report.Round(cores[0])
		b.ReceiverCores = report.Round(cores[1])
	}
	for _, next := range further {
		err = errors.Join(err, next(ctx))
	}
	return b, cmp.Or(context.Cause(ctx), err)
}

// timeRounds times a call until it has had o.Rounds or o.Duration, with a gap before each.
func timeRounds(ctx context.Context, o Options, gap time.Duration, round func() error) (report.Summary, error) {
	var samples []float64
	for end := time.Now().Add(o.Duration); len(samples) == 0 || len(samples) < o.Rounds && time.Now().Before(end); {
		if err := sleep(ctx, gap); err != nil {
			return report.Summary{}, err
		}
		began := time.Now()
		if err := round(); err != nil {
			return report.Summary{}, err
		}
		samples = append(samples, report.MS(time.Since(began)))
	}
	return report.Summarize(samples), nil
}

// scheduledBulk runs any further steps after it has measured, while the streams are still busy.
func scheduledBulk(ctx context.Context, c pair, o Options, further ...step) (Bulk, error) {
	cf, err := c.from.Register(ctx, client.Registration{})
	if err != nil {
		return Bulk{}, err
	}
	open := func(ctx context.Context) (workers []worker, err error) {
		for i := 0; i < o.Streams && err == nil; i++ {
			w, sendErr := c.from.Send(ctx, cf.Ticket, client.Flow{ID: uint64(i)}, cluster.HostName(1))
			r, receiveErr := c.to.Receive(ctx, cf.Ticket, client.Flow{ID: uint64(i)})
			workers = append(workers, bothEnds(w, r)...)
			err = errors.Join(sendErr, receiveErr)
		}
		return workers, err
	}
	return saturate(ctx, o, []int{c.AgentPID(0), c.AgentPID(1)}, open, further...)
}

// A directServer makes direct connections, with the congestion control that the agents' links have.
type directServer struct{ net.Listener }

func newDirectServer() (directServer, error) {
	listener, err := sock.Listen("127.0.0.1:0")
	return directServer{listener}, err
}

func (w directServer) connect() (near, far *net.TCPConn, err error) {
	dialed, err := sock.Dial(context.Background(), "tcp", w.Addr().String())
	if err != nil {
		return nil, nil, err
	}
	accepted, err := w.Accept()
	if err != nil {
		dialed.Close()
		return nil, nil, err
	}
	return dialed.(*net.TCPConn), accepted.(*net.TCPConn), nil
}

// A pacer holds its writers, together, to a rate. It lets them catch up after a late wake-up.
type pacer struct {
	rate  coflow.Rate
	began time.Time
	given atomic.Int64
}

type paced struct {
	io.Writer
	*pacer
}

func (p paced) Write(b []byte) (int, error) {
	time.Sleep(p.rate.Time(coflow.Bytes(p.given.Add(int64(len(b))))) - time.Since(p.began))
	return p.Writer.Write(b)
}

func directBulk(ctx context.Context, o Options) (float64, error) {
	w, err := newDirectServer()
	if err != nil {
		return 0, err
	}
	defer w.Close()
	pace := &pacer{rate: coflow.Rate(o.Capacity), began: time.Now()}
	b, err := saturate(ctx, o, nil, func(ctx context.Context) (workers []worker, _ error) {
		for range o.Streams {
			near, far, err := w.connect()
			if err != nil {
				return nil, err
			}
			context.AfterFunc(ctx, func() { near.Close(); far.Close() })
			workers = append(workers, bothEnds(paced{near, pace}, far)...)
		}
		return workers, nil
	})
	return b.Gbps, err
}

// timeSmall takes turns between the two ways, so that both meet the same machine.
func (r *Result) timeSmall(ctx context.Context, c pair, rounds int) error {
	w, err := newDirectServer()
	if err != nil {
		return err
	}
	defer w.Close()
	gap := c.roundGap() / 2
	var samples [5][]float64
	for round := range warmUp + rounds {
		marks, err := scheduledSmall(ctx, c.from, c.to)
		if err := errors.Join(err, sleep(ctx, gap)); err != nil {
			return err
		}
		direct, err := w.small()
		if err := errors.Join(err, sleep(ctx, gap)); err != nil {
			return err
		}
		for i, d := range [...]time.Duration{direct, marks.complete, marks.registered, marks.read - marks.registered, marks.complete - marks.read} {
			if round >= warmUp {
				samples[i] = append(samples[i], report.MS(d))
			}
		}
	}
	for i, s := range [...]*report.Summary{&r.DirectSmallMS, &r.SmallMS, &r.RegisterMS, &r.TransferMS, &r.CompleteMS} {
		*s = report.Summarize(samples[i])
	}
	return nil
}

func (c pair) roundGap() time.Duration {
	return smallGap * coflow.Rate(c.Config.Hosts[0].Capacity).Time(smallSize)
}

// milestones are counted from the request to register.
type milestones struct{ registered, read, complete time.Duration }

func scheduledSmall(ctx context.Context, from, to *client.Client) (m milestones, err error) {
	began := time.Now()
	cf, err := from.Register(ctx, client.Registration{Hosts: []string{cluster.HostName(0), cluster.HostName(1)}, Provisional: true})
	if err != nil {
		return m, err
	}
	m.registered = time.Since(began)
	job, ctx := errgroup.WithContext(ctx)
	job.Go(func() error { return send(ctx, from, cf.Ticket, 0, 1, smallSize) })
	job.Go(func() error {
		err := receive(ctx, to, cf.Ticket, 0, smallSize)
		m.read = time.Since(began)
		return err
	})
	job.Go(func() error {
		err := sealAndWait(ctx, from, cf.ID, 1)
		m.complete = time.Since(began)
		return err
	})
	err = job.Wait()
	return m, err
}

func send(ctx context.Context, c *client.Client, ticket string, flow, to, size int) error {
	w, err := c.Send(ctx, ticket, client.Flow{ID: uint64(flow)}, cluster.HostName(to))
	if err == nil {
		err = produce(w, size)
	}
	if err == nil {
		err = w.Close()
	}
	return err
}

func receive(ctx context.Context, c *client.Client, ticket string, flow, size int) error {
	r, err := c.Receive(ctx, ticket, client.Flow{ID: uint64(flow)})
	if err == nil {
		err = consumeExactly(r, size)
	}
	return err
}

func sealAndWait(ctx context.Context, c *client.Client, id client.ID, flows int) error {
	_, err := c.SealAndWait(ctx, id, client.FirstFlows(flows))
	return err
}

func (w directServer) small() (time.Duration, error) {
	began := time.Now()
	near, far, err := w.connect()
	if err != nil {
		return 0, err
	}
	defer near.Close()
	var receiver errgroup.Group
	receiver.Go(func() error {
		defer far.Close()
		if err := consumeExactly(far, smallSize); err != nil {
			return err
		}
		return produce(far, 1)
	})
	err = errors.Join(produce(near, smallSize), near.CloseWrite())
	_, answered := near.Read(make([]byte, 1))
	took := time.Since(began)
	return took, errors.Join(receiver.Wait(), err, answered)
}
