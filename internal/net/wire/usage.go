package wire

import "github.com/shufflefair/shufflefair/internal/coflow"

// Used is the total of what an application has moved outside registered coflows, since its account was opened.
type Used struct {
	Tenant      coflow.Tenant
	Application string
	Bytes       coflow.Bytes
	Branch      coflow.Branch // of the tenant's number, since a restore may give that out again before the bytes are told
}

// An AccountName has the incarnation of the agent that opened an account, and the account's number among that agent's, from 1.
type AccountName struct{ Agent, Number uint64 }

// An Account has totals that only rise, so any copy of it is true, however old.
type Account struct {
	AccountName
	// Follows says that its agent took over all that the agent before it had, and all that moved between the two.
	Follows bool
	Used    []Used
}

// Sum tells two copies of an account apart.
func (a Account) Sum() (sum coflow.Bytes) {
	for _, u := range a.Used {
		sum += u.Bytes
	}
	return sum
}

// A Statement has all that a host has billed and the log may lack. It has no account if the log lacks nothing.
type Statement struct {
	After    AccountName // the host's last in the log, by the latest lease
	Accounts []Account   // in the order in which they were opened
}

// IsZero reports whether a report has no statement.
func (s Statement) IsZero() bool { return s.After == AccountName{} && len(s.Accounts) == 0 }

// A Balance is what the log has of a host's last account.
type Balance struct {
	AccountName
	Sum coflow.Bytes
	// Known is false in the leases of a planner that has no ledger behind it.
	Known bool
}

func (u *Used) walk(f *fields) {
	integer(f, 1, &u.Tenant)
	text(f, 2, &u.Application)
	integer(f, 3, &u.Bytes)
	integer(f, 4, &u.Branch)
}

func (n *AccountName) walk(f *fields) {
	integer(f, 1, &n.Agent)
	integer(f, 2, &n.Number)
}

func (a *Account) walk(f *fields) {
	a.AccountName.walk(f)
	boolean(f, 3, &a.Follows)
	list(f, 4, &a.Used, (*Used).walk)
}

func (s *Statement) walk(f *fields) {
	s.After.walk(f)
	list(f, 3, &s.Accounts, (*Account).walk)
}

func (b *Balance) walk(f *fields) {
	b.AccountName.walk(f)
	integer(f, 3, &b.Sum)
	boolean(f, 4, &b.Known)
}
