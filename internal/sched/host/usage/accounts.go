package usage

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// An agent adds the bytes that it bills to the totals of an account, and tells the totals until a lease says that the log has them.
// The log keeps the highest, so a report may be repeated or late, and a saved copy may be old.
//
// A host's accounts form a chain, of which the log keeps only the last. It takes a further one only from a statement that also has
// that last one, or names it. So no account is opened twice, and the log can see where the chain has a gap.
// See journal/decisions/hosts-report-rising-totals.md.

const (
	// maxAccounts bounds those that restarts leave behind while no leader is heard. Each leaves one.
	maxAccounts = 64
	// longAccount is the number of totals at which the next account is opened, since each statement has them all.
	longAccount = 16
)

// An Account is a wire.Account as a host keeps it.
type Account struct {
	wire.Account
	Unanswered []Unanswered // No statement is made while an earlier agent's account has any.
}

type accounts struct {
	open    wire.Account // this agent's last
	earlier []Account    // those that the log is not known to have passed
	after   uint64       // the agent of the last account that the log was known to have
	balance wire.Balance // by the last lease
	version uint64       // See Saved.

	isLatest   bool // See IsLatest.
	isOutdated bool // Another agent has run since the one that left what was last offered to Restore.

	awaited   uint64       // the number of an account that a count waits for; see unanswered.go
	atRest    wire.Balance // what the open account had when a draining host came to rest
	wasAtRest bool         // by its last report
}

// isLogged reports whether the log has the open account, though perhaps not its latest totals.
func (b *Book) isLogged() bool { return b.balance.AccountName == b.open.AccountName }

// openNext follows an account that the log has, so an agent's own never pile up.
func (b *Book) openNext() {
	b.earlier = append(b.earlier, Account{Account: b.open})
	b.open = wire.Account{AccountName: wire.AccountName{Agent: b.open.Agent, Number: b.open.Number + 1}, Follows: true}
	b.version++
	if len(b.unanswered) > 0 {
		b.saveSoon()
	}
}

// LoseLease keeps the bytes of an outage apart from those that the log has had, since it may come back without them.
func (b *Book) LoseLease() {
	if b.isLogged() {
		b.openNext()
	}
}

// Statement returns what a report is to tell.
func (b *Book) Statement() (s wire.Statement) {
	if !b.balance.Known || slices.ContainsFunc(b.earlier, func(a Account) bool { return len(a.Unanswered) > 0 }) {
		return s
	}
	if b.isLogged() && (b.awaited > b.open.Number || len(b.open.Used) >= longAccount) {
		b.openNext()
	}
	s.After = b.balance.AccountName
	for _, a := range b.earlier {
		s.Accounts = append(s.Accounts, a.Account)
	}
	if !b.isLogged() || b.balance.Sum < b.open.Sum() {
		s.Accounts = append(s.Accounts, b.copyOfOpen())
	}
	return s
}

func (b *Book) copyOfOpen() wire.Account {
	a := b.open
	a.Used = slices.Clone(a.Used)
	return a
}

// SettleDrain keeps a report from confirming a drain until the log has the bytes from before the host came to rest, since its agent
// may then be stopped. Later ones are not waited for, or a trickle would hold it up for ever. A draining host tells them at once.
func (b *Book) SettleDrain(r *wire.Report, draining bool) {
	if !b.balance.Known {
		return
	}
	if draining {
		r.Statement = b.Statement()
	}
	if !b.wasAtRest {
		b.atRest = wire.Balance{AccountName: b.open.AccountName, Sum: b.open.Sum()}
	}
	b.wasAtRest = r.Draining && r.Busy == 0
	r.Draining = r.Draining && (b.HasLogged(b.atRest.Number+1) || b.HasLogged(b.atRest.Number) && b.balance.Sum >= b.atRest.Sum)
}

// Hear takes a lease's word on the log, and forgets the accounts that the log has passed.
func (b *Book) Hear(logged wire.Balance) {
	if !logged.Known || b.balance.Known && b.balance.AccountName == logged.AccountName {
		b.balance.Sum = logged.Sum
		return
	}
	at := slices.IndexFunc(b.earlier, func(a Account) bool { return a.Agent == logged.Agent })
	switch {
	case at >= 0:
		b.earlier = slices.DeleteFunc(b.earlier[at:], func(a Account) bool { return a.Agent == logged.Agent && a.Number < logged.Number })
	case logged.Agent == b.open.Agent:
		b.earlier = nil
	case logged.Agent != b.after: // The log has gone on without this book, and may have had any account that has been told.
		b.LoseLease()
		b.earlier, b.open.Follows, b.isLatest = nil, false, false
	}
	b.balance, b.after = logged, logged.Agent
	b.version++
}

// HasLogged reports whether the log has one of this agent's accounts, and so has passed all before it, or cannot hold any.
func (b *Book) HasLogged(number uint64) bool {
	return !b.balance.Known || b.balance.Agent == b.open.Agent && b.balance.Number >= number
}

// IsOwed reports whether a statement should go with the next report.
func (b *Book) IsOwed() bool { return !b.HasLogged(b.awaited) }

// add takes the bytes as part of an existing total, if there is one.
func add(totals []wire.Used, more wire.Used) []wire.Used {
	i := indexOf(totals, more)
	if i < 0 {
		return append(totals, more)
	}
	totals[i].Bytes += more.Bytes
	return totals
}

func indexOf(totals []wire.Used, like wire.Used) int {
	return slices.IndexFunc(totals, func(u wire.Used) bool {
		return u.Tenant == like.Tenant && u.Branch == like.Branch && u.Application == like.Application
	})
}

// AddUsed counts bytes that an application has moved in a standing or an inferred coflow, or after its coflow's end.
// No leader counts those.
func (b *Book) AddUsed(tenant coflow.Tenant, application string, n coflow.Bytes) {
	b.addToOpen(wire.Used{Tenant: tenant, Application: application, Bytes: n, Branch: b.forks.OfTenant(tenant)})
}

func (b *Book) addToOpen(more wire.Used) {
	if len(b.open.Used) >= maxApplications && more.Application != coflow.LostRecords && indexOf(b.open.Used, more) < 0 {
		more.Application = ""
	}
	b.open.Used = add(b.open.Used, more)
	b.version++
}

// NoteLoss has the ledger say that it may lack bytes of which no record is left.
func (b *Book) NoteLoss() { b.AddUsed(coflow.NoTenant, coflow.LostRecords, 1) }
