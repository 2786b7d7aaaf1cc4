package linkbench

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/load"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// A job is one coflow, in which a host fetches from up to widestJob others. Each flow takes up to longestFetch of a port.
const (
	widestJob    = 3
	longestFetch = 40 * time.Millisecond
)

var jobTenants = []config.Tenant{{Name: "a", Weight: 1}, {Name: "b", Weight: 1}}

var fetchers = map[load.Transport]func(j *job, ctx context.Context, flow, from int) error{
	load.Streams: (*job).fetchStream, load.Tunnels: (*job).fetchTunnel, load.InPlace: (*job).fetchInPlace,
}

// jobs are all that run on one cluster.
type jobs struct {
	*cluster.Cluster
	network *netns.Network
	clients [][]*client.Client // by tenant and host
	read    atomic.Int64

	mu           sync.Mutex
	longestStall time.Duration
}

func newJobs(c *cluster.Cluster, network *netns.Network) *jobs {
	j := &jobs{Cluster: c, network: network, clients: make([][]*client.Client, len(jobTenants))}
	for i, tenant := range jobTenants {
		for host := range c.Config.Hosts {
			j.clients[i] = append(j.clients[i], c.Client(tenant.Name, host))
		}
	}
	return j
}

func (j *jobs) server(host int) netip.AddrPort {
	return netip.AddrPortFrom(j.network.Addr(host), serverPort)
}

type job struct {
	*jobs
	onHost     []*client.Client
	host, size int
	ticket     string
	movedAt    time.Time // It is zero until the job first reads. jobs.mu guards it.
}

// run returns once a new job's coflow is complete.
func (j *jobs) run(ctx context.Context, host int, transport load.Transport) error {
	hosts := len(j.Config.Hosts)
	largest := int(coflow.Rate(j.Config.Hosts[host].Capacity).Over(longestFetch))
	one := &job{jobs: j, onHost: j.clients[host%len(j.clients)], host: host, size: 1 + rand.IntN(largest+1)}
	sources := rand.Perm(hosts - 1)[:1+rand.IntN(min(widestJob, hosts-1))]
	registration, seal := client.Registration{}, client.FirstFlows(len(sources))
	if transport != load.Streams {
		registration = connectorsRegistration(host)
		// The job is its own only receiver, and seals once it has checked every byte.
		seal = client.Seal{Tunnels: true, Hosts: registration.Entrances, Received: true, AcceptBroken: true}
	}
	cf, err := one.onHost[host].Register(ctx, registration)
	if err != nil {
		return err
	}
	one.ticket = cf.Ticket
	flows, flowsCtx := errgroup.WithContext(ctx)
	for flow, source := range sources {
		flows.Go(func() error { return fetchers[transport](one, flowsCtx, flow, (host+1+source)%hosts) })
	}
	if err := flows.Wait(); err != nil {
		return err
	}
	_, err = one.onHost[host].SealAndWait(ctx, cf.ID, seal)
	return err
}

func (j *job) fetchStream(ctx context.Context, flow, from int) error {
	ends, ctx := errgroup.WithContext(ctx)
	ends.Go(func() error { return send(ctx, j.onHost[from], j.ticket, flow, j.host, j.size) })
	ends.Go(func() error {
		r, err := j.onHost[j.host].Receive(ctx, j.ticket, client.Flow{ID: uint64(flow)})
		if err != nil {
			return err
		}
		return j.consume(r)
	})
	return ends.Wait()
}

func (j *job) fetchTunnel(ctx context.Context, _, from int) error {
	caller, err := j.Caller(j.host)
	if err != nil {
		return err
	}
	entrance, err := caller.Open(ctx, tunnel.Request{Ticket: j.ticket, Host: cluster.HostName(from), Port: serverPort, Once: true})
	if err != nil {
		return err
	}
	defer entrance.Close()
	return j.fetch(ctx, entrance.Address, func(net.Conn) error { return nil })
}

func (j *job) fetchInPlace(ctx context.Context, _, from int) error {
	return j.fetch(ctx, j.server(from).String(), func(conn net.Conn) error { return claim(ctx, j.Cluster, j.host, j.ticket, conn) })
}

// fetch asks a server for the job's size, on a new connection that it first passes to prepare.
func (j *job) fetch(ctx context.Context, address string, prepare func(net.Conn) error) error {
	conn, err := j.network.Dial(ctx, j.host, address)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { reset(conn) })()
	err = prepare(conn)
	if err == nil {
		err = binary.Write(conn, binary.BigEndian, request{Size: int64(j.size), Last: true})
	}
	if err == nil {
		err = j.consume(conn)
	}
	return errors.Join(err, conn.Close())
}

func (j *job) consume(r io.Reader) error {
	j.mu.Lock()
	if j.movedAt.IsZero() {
		j.movedAt = time.Now()
	}
	j.mu.Unlock()
	return consumeExactly(io.TeeReader(r, j), j.size)
}

// Write notes bytes that one of the job's flows has delivered.
func (j *job) Write(p []byte) (int, error) {
	j.read.Add(int64(len(p)))
	j.mu.Lock()
	defer j.mu.Unlock()
	now := time.Now()
	j.longestStall = max(j.longestStall, now.Sub(j.movedAt))
	j.movedAt = now
	return len(p), nil
}
