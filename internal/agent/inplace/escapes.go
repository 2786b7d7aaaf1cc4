package inplace

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A connection escapes if it runs unscheduled although it is claimed, or on a listed port. Each escape is counted and
// logged, and its cause is kept for the doctor. The connection is scheduled again as soon as that is possible. Meanwhile its claim
// stands, and its bytes are counted and acknowledged as any others are.

const (
	// missPeriod is how often the agent asks the kernel for the connections that it could not intercept.
	missPeriod = 50 * time.Millisecond
	// followPeriod is how often the agent looks at the interfaces, and at the order of their programs.
	followPeriod = time.Second
	keptCauses   = 16
)

var (
	errUnreported   = errors.New("the kernel could not hold them, and they were too many to note each one's cause")
	errOtherLayout  = errors.New("another release held them, and its programs have been replaced")
	errHiddenPins   = errors.New("an earlier agent's programs held them, and their pins are hidden, as by a second mount of the BPF file system")
	errHalfListed   = errors.New("it leads through a Service, of whose port and targetPort only one is in in_place.unclaimed_ports: list both")
	errNoPeerSocket = errors.New("its server's host has no such socket, as when its addresses are translated on the way")
)

// An Escape is one cause for which connections have run unscheduled.
type Escape struct {
	Cause       string    `json:"cause"`
	Connections uint64    `json:"connections"`
	Latest      time.Time `json:"latest"`
}

// A Diagnosis says why traffic has run unscheduled on this host, or would.
type Diagnosis struct {
	Escapes []Escape `json:"escapes,omitempty"` // The latest comes first.
	Faults  []string `json:"faults,omitempty"`  // These would let a connection escape now.
	Relayed int      `json:"relayed,omitempty"` // as in Stats
	Traffic Traffic  `json:"traffic,omitzero"`
	// External are the servers with no agent whose connections are scheduled.
	External config.Destinations `json:"external,omitempty"`
	// Overtaken tells of the last time that another tool's program was found in front of the agent's.
	Overtaken   string    `json:"overtaken,omitempty"`
	OvertakenAt time.Time `json:"overtaken_at,omitzero"`
}

// Diagnose looks at the interfaces, and at the route to each host.
func (s *Service) Diagnose(ctx context.Context) (d Diagnosis) {
	if s.Unavailable() != nil {
		return d
	}
	s.followInterfaces()
	s.locateHosts(context.WithoutCancel(ctx))
	var hosts map[netip.Addr]coflow.Host
	s.agent.WithLock(func() {
		d, hosts = s.diagnosis, s.hosts
		d.Relayed, d.Traffic = s.countRelayed(), s.stats.Traffic
		d.Escapes, d.Faults = slices.Clone(d.Escapes), slices.Clone(d.Faults)
		for _, fault := range []string{s.podFault, s.kubernetesFault, s.externalFault} {
			if fault != "" {
				d.Faults = append(d.Faults, fault)
			}
		}
	})
	for _, address := range slices.SortedFunc(maps.Keys(hosts), netip.Addr.Compare) {
		if err := s.kernel.CheckRoute(address); err != nil {
			d.Faults = append(d.Faults, fmt.Sprintf("a connection to %v cannot be scheduled, because %v", address, err))
		}
	}
	for _, server := range d.External {
		if err := s.kernel.CheckRoute(server.Prefix.Addr()); err != nil && !server.Prefix.Addr().IsUnspecified() {
			d.Faults = append(d.Faults, fmt.Sprintf("a connection to %v cannot be scheduled, because %v", server, err))
		}
	}
	return d
}

// Fault implements agent.InPlace.
func (s *Service) Fault() string {
	switch {
	case len(s.node.InPlace.Interfaces) == 0 || !isClosed(s.loaded):
		return ""
	case s.unavailable != nil:
		return s.unavailable.Error()
	}
	return cmp.Or(strings.Join(s.diagnosis.Faults, "; "), s.podFault, s.externalFault)
}

// followInterfaces logs each new kind of failure once.
func (s *Service) followInterfaces() {
	s.mendClock()
	moves, err := s.kernel.FollowInterfaces()
	var faults []string
	if err != nil {
		faults = []string{err.Error()}
	}
	unreported, letGo := s.kernel.Unreported()
	s.agent.WithLock(func() {
		s.resumeInviting()
		s.reportEscapes(unreported, errUnreported)
		if letGo > 0 {
			s.reportEscapes(letGo, errHiddenPins)
			s.noteCause(letGo, errHiddenPins)
		}
		d := &s.diagnosis
		for _, move := range moves {
			s.log.Warn("another program ran before the agent's, which has moved in front again", "interface", move.Interface, "programs", move.Programs)
			d.Overtaken = fmt.Sprintf("the programs with the IDs %v ran before the agent's on %s", move.Programs, move.Interface)
			d.OvertakenAt = time.Now()
		}
		if err != nil && !slices.Equal(faults, d.Faults) {
			s.log.Error("cannot follow the interfaces in in_place.interfaces, so connections may run unscheduled", "error", err)
		}
		d.Faults = faults
	})
}

// watchMisses keeps the hosts' addresses up to date, and attends to the connections that the kernel has not intercepted.
func (s *Service) watchMisses(ctx context.Context) {
	<-s.running
	if s.kernel.IsFresh() && len(s.node.InPlace.UnclaimedPorts) > 0 {
		s.interceptOlder()
	}
	for clock.Pause(ctx, missPeriod) {
		s.attendTo(s.kernel.Misses())
		s.locateHosts(ctx)
		s.followPolicy()
	}
}

func (s *Service) attendTo(misses []clamp.Miss) {
	for batch := range slices.Chunk(s.locator.sift(s.findHalfListed(misses)), 64) {
		s.agent.WithLock(func() {
			for _, m := range batch {
				s.interceptLate(m)
			}
		})
	}
}

// findHalfListed names the cause of the misses whose port is listed only before this host's translation, or only after it.
// It leaves out those whose port is listed on neither side.
func (s *Service) findHalfListed(misses []clamp.Miss) (listed []clamp.Miss) {
	ports := s.node.InPlace.UnclaimedPorts
	for _, m := range misses {
		if errors.Is(m.Cause, clamp.UnknownHost) {
			before, after := ports.Contains(m.Peer.Port()), ports.Contains(s.kernel.TargetPort(m.Tuple))
			if !before && !after {
				continue
			}
			if before != after {
				m.Cause = errHalfListed
			}
		}
		listed = append(listed, m)
	}
	return listed
}

// interceptLate counts a connection that has begun unscheduled, and schedules the rest of it if it can.
func (s *Service) interceptLate(m clamp.Miss) {
	if errors.Is(m.Cause, clamp.Bypassed) || errors.Is(m.Cause, clamp.UnknownHost) {
		_, err := s.adoptUnclaimed(m)
		if obstructed, found := errors.AsType[obstruction](err); found {
			m.Cause = obstructed.cause
		}
	}
	if errors.Is(m.Cause, clamp.NoSlot) { // Nothing can count its bytes.
		s.locked.Core().Book().NoteLoss()
	}
	s.countEscape(m.Tuple, m.Cause)
}

func (s *Service) countEscape(t clamp.Tuple, cause error) {
	s.stats.Escaped++
	s.noteCause(1, cause)
	s.warn("a connection runs unscheduled", t, cause)
}

// adoptUnclaimed schedules a connection as if the kernel had intercepted it, and reports whether it ran free until now.
func (s *Service) adoptUnclaimed(m clamp.Miss) (isNew bool, err error) {
	c, err := s.adopt(m.Tuple)
	if err != nil || c.interception != notIntercepted {
		return false, err
	}
	if c.WasAccepted() { // Its client's host would refuse this one's claim.
		c.update()
		return false, nil
	}
	c.Intercept(m.User)
	c.interception = intercepted
	c.escaped = true
	c.update()
	return true, nil
}

// An obstruction is the refusal of a connection that the kernel cannot hold.
type obstruction struct {
	host  string
	cause error
}

func (o obstruction) Error() string {
	return fmt.Sprintf("%v on %s: %v", ErrUnavailable, o.host, o.cause)
}
func (o obstruction) Unwrap() []error { return []error{ErrUnavailable, o.cause} }

// followObstacle counts a connection that the kernel has let go, and takes it back afterwards.
func (c *connection) followObstacle() {
	obstacle := c.Obstacle()
	if c.mode == clamp.Watched || obstacle == nil && !c.obstructed {
		return
	}
	switch {
	case obstacle == nil:
		c.resume()
	case !c.escaped:
		c.escaped = true
		c.service.noteCause(1, obstacle)
		c.reportEscape(obstacle)
	default:
		c.service.noteCause(0, obstacle)
	}
	c.obstructed = obstacle != nil
}

// noteCause keeps the cause of so many more escapes, which the operator can remove.
func (s *Service) noteCause(connections uint64, cause error) {
	if errors.Is(cause, clamp.Bypassed) {
		s.kernel.Insist()
	}
	kept := s.diagnosis.Escapes
	latest := Escape{Cause: cause.Error(), Connections: cmp.Or(connections, 1), Latest: time.Now()}
	if i := slices.IndexFunc(kept, func(e Escape) bool { return e.Cause == latest.Cause }); i >= 0 {
		latest.Connections = kept[i].Connections + connections
		kept = slices.Delete(kept, i, i+1)
	}
	s.diagnosis.Escapes = slices.Insert(kept[:min(len(kept), keptCauses-1)], 0, latest)
}

func (s *Service) reportEscapes(connections uint64, cause error) {
	if connections > 0 {
		s.stats.Escaped += connections
		s.log.Warn("connections run unscheduled", "connections", connections, "reason", cause)
	}
}

func (c *connection) reportEscape(why error) {
	c.service.stats.Escaped++
	c.service.warn("a connection runs unscheduled", c.Tuple, why)
}

// warn logs at most once a second, since a program can open connections without end.
func (s *Service) warn(what string, connection clamp.Tuple, why error) {
	if now := s.locked.Now(); now >= s.warnAt {
		s.warnAt = now + time.Second
		s.log.Warn(what, "connection", connection, "reason", why)
	}
}

// mendClock warns once of each spell in which the kernel has no clock.
func (s *Service) mendClock() {
	err := s.kernel.MendClock()
	if lacked := s.lacksClock.Swap(err != nil); err != nil && !lacked {
		s.log.Warn("the kernel has no clock, so new connections get only half of the floor while the agent is down", "error", err)
	}
}
