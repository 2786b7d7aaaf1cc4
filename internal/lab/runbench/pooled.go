package runbench

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/load"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// isPooled reports whether every flow borrows an open connection, as in a run on one machine's shaped links.
func (seat Participant) isPooled() bool {
	return seat.PlainTCP != "" || slices.Equal(seat.Transports, []load.Transport{load.InPlace})
}

// attachPooled makes the player of one such host.
func (site Site) attachPooled(s *session, seat Participant, hosts []config.Host) (*load.TCPPool, error) {
	pool, err := s.servePool(seat, hosts)
	if err != nil {
		return nil, err
	}
	self := s.hosts[0]
	s.warmUp(1)
	if seat.PlainTCP != "" {
		return pool, s.adopt(load.NewPooledPlayer(s.Workload, &load.Unscheduled{Host: self}, pool, map[coflow.Host]*record.App{self: nil}))
	}
	carrier, err := site.carrier(s, hosts)
	if err != nil {
		return nil, err
	}
	agent := cluster.LocalCaller(site.Socket(hosts[self]))
	if state, err := agent.InPlace(s.ctx); err != nil {
		return nil, fmt.Errorf("asking whether the agent schedules in place: %w", err)
	} else if !state.Enabled {
		return nil, fmt.Errorf("the agent does not schedule in place: %s", state.Reason)
	}
	pool.Agent = &agent
	if err := s.startRecords(carrier); err != nil {
		return nil, err
	}
	return pool, s.adopt(load.NewPooledPlayer(s.Workload, load.ScheduledConnections{Scheduled: carrier}, pool, s.apps))
}

func (s *session) servePool(seat Participant, hosts []config.Host) (*load.TCPPool, error) {
	offset := uint16(ServerPortOffset)
	if seat.PlainTCP != "" {
		offset++ // The agents' programs in the kernel watch the other port.
	}
	servers, err := seat.roster(s.ctx, hosts, func(agents uint16) uint16 { return agents + offset })
	if err != nil {
		return nil, err
	}
	address := fmt.Sprint(":", servers.Listen.Port())
	if servers.Listen.IsValid() {
		address = servers.Listen.String()
	}
	listener, err := netns.ListenTCP(address)
	if err != nil {
		return nil, fmt.Errorf("listening for the other hosts' connections: %w", err)
	}
	if err := acceptWith(listener, seat.PlainTCP); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	dialer := dialerWith(seat.PlainTCP)
	pool := load.NewTCPPool(s.ctx, func(dst coflow.Host) (*net.TCPConn, error) {
		return dialer.DialTCP(s.ctx, "tcp", netip.AddrPort{}, servers.Peers[dst])
	})
	pool.Fetching = s.Fetching
	s.background.Go(func() { s.stop(pool.Serve(listener)) })
	return pool, nil
}

// warmPool connects to every host that this one's flows will dial. The order is random, so that not all dial the same at once.
func warmPool(pool *load.TCPPool, w *workload.Workload, self coflow.Host) error {
	const dials = 4
	peers := map[coflow.Host]bool{}
	for _, c := range w.Coflows {
		for _, f := range c.Flows {
			if dialler, server := load.Ends(f, pool.Fetching); dialler == self {
				peers[server] = true
			}
		}
	}
	var group errgroup.Group
	group.SetLimit(dials)
	for peer := range peers {
		group.Go(func() error { return pool.Warm([]coflow.Host{peer}) })
	}
	return group.Wait()
}
