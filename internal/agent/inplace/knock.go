package inplace

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A host is bare if it has neither an agent nor the kernel's programs, as after `in-place remove`. It has left the scheduler,
// and no peer may hold its connections at the floor. Such a host refuses a connection to the probe port, which no other does:
// clamp/presence.h sees to that. So an agent knocks there while it holds connections to a host from which it hears nothing.
//
// The agent's lock guards the results, and is not held during a knock.

const (
	knockPeriod = time.Second
	// A refusal counts for this long. New connections to that host then wait for no answer from its agent.
	bareFor    = 10 * time.Second
	mostKnocks = 64 // So many are under way at once, and so many more may wait.
)

// A knock is the latest at one host.
type knock struct {
	dueAt, bareUntil coflow.Time
}

// A door is where to knock. The agent's own address may be on an interface that lacks the programs, so the address of a
// connection's far end must refuse too.
type door struct {
	wire.HostEntry
	farEnd netip.Addr
}

// isPeerBare goes by the last knock, and asks for another if that is due.
func (cl *claim) isPeerBare() bool {
	s, peer := cl.conn.service, cl.Peer
	if s.locked.Linked(peer) {
		delete(s.knocks, peer)
		return false
	}
	k, now := s.knocks[peer], s.locked.Now()
	if now >= k.dueAt {
		select {
		case s.knocking <- door{s.locked.Entry(peer), cl.name().tuple.Peer.Addr()}:
			s.knocks[peer] = knock{now + knockPeriod, k.bareUntil}
		default:
		}
	}
	return s.wasBare(peer)
}

// wasBare is isPeerBare for a host that need not be absent, and asks for no knock.
func (s *Service) wasBare(peer coflow.Host) bool {
	return len(s.knocks) > 0 && s.locked.Now() < s.knocks[peer].bareUntil && !s.locked.Linked(peer)
}

func (s *Service) knockAtHosts(ctx context.Context) {
	var knocks errgroup.Group
	knocks.SetLimit(mostKnocks)
	for {
		select {
		case peer := <-s.knocking:
			knocks.Go(func() error {
				refused := peer.refuses(ctx, s.node.InPlace.Probe())
				s.agent.WithLock(func() { s.noteKnock(peer.HostEntry, refused) })
				return nil
			})
		case <-ctx.Done():
			_ = knocks.Wait() // None fails.
			return
		}
	}
}

func (d door) refuses(ctx context.Context, port uint16) bool {
	host, _, err := net.SplitHostPort(d.Address) // It fails for a host that has left the directory.
	return err == nil && refuses(ctx, host, port) && (host == d.farEnd.String() || refuses(ctx, d.farEnd.String(), port))
}

func refuses(ctx context.Context, host string, port uint16) bool {
	dialer := net.Dialer{Timeout: knockPeriod}
	conn, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(host, strconv.Itoa(int(port))))
	if err == nil {
		conn.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}

func (s *Service) noteKnock(peer wire.HostEntry, refused bool) {
	k, now := s.knocks[peer.Host], s.locked.Now()
	if refused && k.bareUntil == 0 {
		s.log.Warn("a host has neither an agent nor its programs, so the connections with it are not held back", "host", peer.Name)
	}
	k.bareUntil = 0
	if refused {
		k.bareUntil = now + bareFor
	}
	s.knocks[peer.Host] = k
}
