package tunnel

import (
	"cmp"
	"container/list"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// defaultMaxTunnels bounds each of a tenant's quotas on a host, so that it cannot use up the agent's files.
const defaultMaxTunnels = 8192

// A role is what a tenant's socket does on this host. Each role has a quota of its own: with a common one, ports could
// leave no room for their connections, and two full hosts could each hold what the other needs.
type role string

const (
	listening role = "ports"
	entering  role = "outgoing connections"
	leaving   role = "incoming connections"
)

type account struct {
	tenant coflow.Tenant
	role   role
}

// A quota is the slots of one account. The service's lock guards it.
type quota struct {
	used   int
	parked list.List // of *slot, the longest parked first
	intake intake

	closings closings
}

// An intake counts the bytes that an account's sockets hold only because the agent has enlarged them. See windowWatch.
type intake struct{ bytes atomic.Int64 }

const (
	// easyIntake is the most up to which closed sockets are emptied at once. Beyond it they are let on as open ones are.
	easyIntake = 32 << 20
	// maxIntake ends that too. The kernel may then abort a closed socket, which breaks its connection.
	maxIntake = 256 << 20
)

// add refuses only growth.
func (in *intake) add(n, limit int64) bool {
	for {
		old := in.bytes.Load()
		if n > 0 && old+n > limit {
			return false
		} else if in.bytes.CompareAndSwap(old, old+n) {
			return true
		}
	}
}

// A slot is one socket's place in a quota.
type slot struct {
	service *Service
	quota   *quota // nil once the slot is released
	intake  *intake
	parking *list.Element
	expiry  *time.Timer
	evict   func(error)
}

// reserve takes a slot. At the limit, the connection that has been parked longest gives way, so connections that carry
// nothing never keep out one that would.
func (s *Service) reserve(tenant coflow.Tenant, r role) (*slot, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	q := s.quotas[account{tenant, r}]
	if q == nil {
		q = new(quota)
		s.quotas[account{tenant, r}] = q
	}
	limit := cmp.Or(s.node.MaxTunnels, defaultMaxTunnels)
	if q.used >= limit && q.parked.Len() == 0 {
		return nil, &Error{AgentFull, fmt.Sprintf("the tenant has %d %s in tunnels on %s: close some, or have the operator raise max_tunnels", limit, r, s.node.Self.Name)}
	}
	if q.used >= limit {
		oldest := q.parked.Front().Value.(*slot)
		oldest.evict(&Error{Stale, "the parked connection gave way to another, at the tenant's limit"})
		oldest.releaseLocked()
	}
	q.used++
	return &slot{service: s, quota: q, intake: &q.intake}, nil
}

func (l *slot) release() {
	l.service.mu.Lock()
	defer l.service.mu.Unlock()
	l.releaseLocked()
}

func (l *slot) releaseLocked() {
	if l.quota != nil {
		l.unparkLocked()
		l.quota.used--
		l.quota = nil
	}
}

// parkLocked lets the slot be taken away. evict must end its connection, and not block.
func (l *slot) parkLocked(evict func(error)) {
	if l.quota != nil && l.parking == nil {
		l.evict = evict
		l.parking = l.quota.parked.PushBack(l)
		l.expiry = time.AfterFunc(agent.ParkedFor, func() { evict(&Error{Stale, "the connection was parked for too long"}) })
	}
}

func (l *slot) unparkLocked() {
	if l.parking != nil {
		l.expiry.Stop()
		l.quota.parked.Remove(l.parking)
		l.parking = nil
	}
}
