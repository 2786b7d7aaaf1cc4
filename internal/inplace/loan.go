package inplace

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// An unclaimed connection ranks last, and a short message must not wait for that. So its agent lends it the window at
// once, and the connection's grants repay that when its turn comes. A tenant can owe only so much on a host. Its gain is
// therefore bounded, however many connections it opens.

const (
	shortMessage = 64 << 10
	// A tenant can owe this much of the port's time, or leastCredit if that is more.
	creditTime  = 2 * time.Millisecond
	leastCredit = 4 * shortMessage
	// A debt that a broken connection leaves is repaid by waiting, at this part of the port's rate.
	writeOffRate = 0.01
)

// An account is what one tenant owes on this host.
type account struct {
	debt      int
	resumesAt coflow.Time // Nothing is lent until then.
}

// A loan is one connection's part of that.
type loan struct {
	account *account  // It is nil until the connection is first scheduled with no claim.
	debt    int       // The connection may send this far beyond what is paid.
	quietAt clamp.Seq // The present message began here, when the connection last had nothing to send.
}

func (s *Service) accountOf(tenant coflow.Tenant) *account {
	if s.accounts[tenant] == nil {
		s.accounts[tenant] = &account{}
	}
	return s.accounts[tenant]
}

// credit is the most that a tenant can owe.
func (s *Service) credit() int {
	_, capacity := s.locked.Core().Terms()
	return max(int(capacity.Over(creditTime)), leastCredit)
}

func (l *loan) change(by int) {
	if by != 0 {
		l.debt += by
		l.account.debt += by
	}
}

// borrow lets out a short message, and the standing window after it, if the tenant can afford that.
func (c *connection) borrow(st clamp.State) {
	cl := c.current()
	if cl == nil || !cl.isUnclaimed() || st.Written.Since(c.loan.quietAt) > shortMessage {
		return
	}
	more := st.Written.Plus(c.Standing()).Since(c.limit())
	if c.loan.debt+more > shortMessage+c.Standing() { // A slow program's long write looks like many short messages.
		return
	}
	if a := c.loan.account; more > 0 && a.debt+more <= c.service.credit() && c.service.locked.Now() >= a.resumesAt {
		c.loan.change(more)
		c.pay(0)
	}
}

// writeOffLoan keeps a tenant from escaping its debt by breaking the connection, or by claiming it.
func (c *connection) writeOffLoan() {
	if c.loan.debt == 0 {
		return
	}
	locked := c.service.locked
	_, capacity := locked.Core().Terms()
	used := coflow.Bytes(min(max(c.State().Sent.Since(c.paid), 0), c.loan.debt))
	a := c.loan.account
	a.resumesAt = max(a.resumesAt, locked.Now()) + (capacity * writeOffRate).Time(used)
	c.loan.change(-c.loan.debt)
	c.paid = c.paid.Plus(int(used))
	c.billed = c.billed.Plus(int(used))
}
