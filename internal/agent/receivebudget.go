package agent

import "github.com/shufflefair/shufflefair/internal/coflow"

const (
	clientReceiveBudget coflow.Bytes = 256 << 20
	tunnelReceiveBudget coflow.Bytes = 48 << 20 // smaller, since it is the agent's own memory
)

// A receiveBudget bounds the bytes that one client has received and its application has not read. All tenants' tunnels
// are one client, so it keeps an account for each tenant.
//
// Flows are served one at a time, so equal parts alone would not fill the port. They apply only while much is unread, and
// only to the tenants that have caused this.
type receiveBudget struct {
	unread  coflow.Bytes // the sum over its tenants
	sinks   int          // likewise
	scarce  bool         // from when a quarter of the budget is unread until an eighth is
	tenants map[coflow.Tenant]*tenantSinks
}

// tenantSinks are one tenant's sinks in one client.
type tenantSinks struct {
	sinks   map[*sink]struct{}
	unread  coflow.Bytes // the sum over its sinks
	cramped bool         // each of them keeps to its fair window
}

func (s *session) budgetSize() coflow.Bytes {
	if s.inProcess {
		return tunnelReceiveBudget
	}
	return clientReceiveBudget
}

func (k *sink) joinBudget() {
	tenants := k.session.tenants
	if tenants[k.ticket.Tenant] == nil {
		tenants[k.ticket.Tenant] = &tenantSinks{sinks: map[*sink]struct{}{}}
	}
	k.ofTenant = tenants[k.ticket.Tenant]
	k.ofTenant.sinks[k] = struct{}{}
	k.session.sinks++
}

func (k *sink) leaveBudget() {
	delete(k.ofTenant.sinks, k)
	k.session.sinks--
	k.setUnread(0)
	if len(k.ofTenant.sinks) == 0 {
		delete(k.session.tenants, k.ticket.Tenant)
	}
}

// equalPart is the flow's part of the budget, divided by flows or, if that gives it more, half of it by tenants first.
// So neither a tenant with many idle flows nor many idle tenants can make it small.
func (k *sink) equalPart() coflow.Bytes {
	s := k.session
	size := s.budgetSize()
	if s.inProcess { // The rest is for what flows took before they were cramped.
		size /= 2
	}
	return size / coflow.Bytes(min(s.sinks, 2*len(s.tenants)*len(k.ofTenant.sinks)))
}

// updateUnread leaves out the last stride, which the application may have read without reporting it. Thousands of such
// strides would keep a client's budget scarce for good.
func (k *sink) updateUnread() { k.setUnread(max(k.delivered-k.read-k.stride, 0)) }

func (k *sink) setUnread(n coflow.Bytes) {
	k.session.addUnread(k.ofTenant, n-k.unread)
	k.unread = n
}

func (s *session) addUnread(t *tenantSinks, n coflow.Bytes) {
	s.unread += n
	t.unread += n
	was := s.scarce
	s.scarce = exceeds(s.unread, s.budgetSize()/4, was)
	if s.scarce == was {
		s.judgeCramped(t)
		return
	}
	for _, other := range s.tenants {
		s.judgeCramped(other)
	}
}

// judgeCramped leaves the tenants that are not cramped at most an eighth of a scarce budget, all together.
func (s *session) judgeCramped(t *tenantSinks) {
	cramped := s.scarce && exceeds(t.unread, s.budgetSize()/8/coflow.Bytes(len(s.tenants)), t.cramped)
	if cramped == t.cramped {
		return
	}
	t.cramped = cramped
	s.agent.later(func() {
		for k := range t.sinks {
			k.update()
		}
	})
}

// exceeds reports whether n is over a limit, or has been and is still over half of it.
func exceeds(n, limit coflow.Bytes, did bool) bool { return n > limit || did && n > limit/2 }
