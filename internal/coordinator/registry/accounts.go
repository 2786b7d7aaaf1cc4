package registry

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

// The bytes that no coflow's count has come as the rising totals of hosts' accounts. The registry keeps each host's last account with
// its highest totals, and charges only what a statement adds to those. So a repeated or late statement changes nothing.
// Package usage has the hosts' side. See journal/decisions/hosts-report-rising-totals.md.

// A hostAccount is the last of a host's chain. Its number is 0 while the host's first agent has told none.
// Snapshots share its totals, so those are replaced and never changed.
type hostAccount struct {
	wire.AccountName
	host    coflow.Host
	totals  []wire.Used
	closed  bool // It is from before protocol 15, which kept no totals.
	covered Day  // The host has last told all that it had on this day. See coverage.go.
}

// A Statement is what one host has told.
type Statement struct {
	Host coflow.Host
	wire.Statement
	// IsLast says, in the entry that removes the host, that it was at rest when it told this.
	IsLast bool
}

// Statements raise the ledger to some hosts' totals.
type Statements []Statement

func (all Statements) apply(r *Registry, now coflow.Time) (Coflow, error) {
	for _, s := range all {
		r.takeStatement(now, s)
	}
	return Coflow{}, nil
}

// Balance returns what a host's leases are to say.
func (r *Registry) Balance(h coflow.Host) wire.Balance {
	last := r.accounts[h]
	return wire.Balance{AccountName: last.name(), Sum: wire.Account{Used: last.totals}.Sum(), Known: true}
}

func (a hostAccount) name() wire.AccountName {
	if a.Number == 0 {
		return wire.AccountName{}
	}
	return a.AccountName
}

// unpassed returns a statement's accounts from the host's last on, and whether the statement continues the chain at all.
func (r *Registry) unpassed(s Statement) (_ []wire.Account, continues bool) {
	if _, member := r.setup.Host(s.Host); !member {
		return nil, false
	}
	last := r.accounts[s.Host].name()
	if at := slices.IndexFunc(s.Accounts, func(a wire.Account) bool { return a.AccountName == last }); at >= 0 {
		return s.Accounts[at:], true
	}
	return s.Accounts, s.After == last
}

// IsNews reports whether a statement is worth an entry of the log, and whether it opens an account.
func (r *Registry) IsNews(now coflow.Time, s Statement) (isNews, opens bool) {
	accounts, continues := r.unpassed(s)
	if !continues {
		return false, false
	}
	last := r.Balance(s.Host)
	opens = slices.ContainsFunc(accounts, func(a wire.Account) bool { return a.AccountName != last.AccountName })
	return opens || len(accounts) > 0 && accounts[0].Sum() > last.Sum || r.accounts[s.Host].covered != DayOf(now), opens
}

// Trim returns a statement without the totals that the registry has already. It has the same effect now and later, since totals only rise.
func (r *Registry) Trim(s Statement) Statement {
	last := r.accounts[s.Host]
	at := slices.IndexFunc(s.Accounts, func(a wire.Account) bool { return a.AccountName == last.name() })
	if at < 0 {
		return s
	}
	highest, told := sumsOf(last.totals), sumsOf(s.Accounts[at].Used)
	s.Accounts = slices.Clone(s.Accounts)
	s.Accounts[at].Used = slices.DeleteFunc(slices.Clone(s.Accounts[at].Used), func(u wire.Used) bool {
		u.Bytes = 0
		return told[u] <= highest[u]
	})
	return s
}

// sumsOf adds up each application's totals, of which it may have several once long names have been cut. The keys have no bytes.
func sumsOf(totals []wire.Used) map[wire.Used]coflow.Bytes {
	sums := make(map[wire.Used]coflow.Bytes, len(totals))
	for _, u := range totals {
		n := u.Bytes
		u.Bytes = 0
		sums[u] += n
	}
	return sums
}

// takeStatement reports whether the statement continues its host's chain.
func (r *Registry) takeStatement(now coflow.Time, s Statement) bool {
	accounts, continues := r.unpassed(s)
	if !continues {
		return false
	}
	last, hadAgent := r.accounts[s.Host]
	for _, a := range accounts {
		if a.AccountName != last.AccountName {
			if hadAgent && a.Agent != last.Agent && !a.Follows {
				r.noteGap(last.covered, DayOf(now))
			}
			last = hostAccount{AccountName: a.AccountName, covered: cmp.Or(last.covered, DayOf(now))}
			hadAgent = true
		}
		if !last.closed {
			last.totals = r.raiseTotals(now, last.totals, a.Used)
		}
	}
	last.host, last.covered = s.Host, DayOf(now)
	r.accounts[s.Host] = last
	return true
}

// raiseTotals charges what some totals have beyond the highest so far, and returns the highest.
func (r *Registry) raiseTotals(now coflow.Time, highest, told []wire.Used) []wire.Used {
	highest = slices.Clone(highest)
	places := make(map[wire.Used]int, len(highest))
	for i, u := range highest {
		u.Bytes = 0
		places[u] = i
	}
	sums := map[int]coflow.Bytes{} // A batch of protocol 14 may have an application twice.
	for _, u := range told {
		n := u.Bytes
		u.Bytes = 0
		i, known := places[u]
		if !known {
			i, places[u] = len(highest), len(highest)
			highest = append(highest, u)
		}
		sums[i] += n
		if u.Branch == r.setup.Forks.OfTenant(u.Tenant) { // Otherwise a restore has undone the tenant.
			r.charge(now, u.Tenant, u.Application, sums[i]-highest[i].Bytes)
		}
		highest[i].Bytes = max(highest[i].Bytes, sums[i])
	}
	return highest
}

// noteFirstAgent begins a host's chain, so that it shows a gap if that agent is lost before it has told anything.
func (r *Registry) noteFirstAgent(now coflow.Time, h coflow.Host, agent uint64) {
	if _, begun := r.accounts[h]; !begun && r.hasAccounts() {
		r.accounts[h] = hostAccount{AccountName: wire.AccountName{Agent: agent}, host: h, covered: DayOf(now)}
	}
}

func (r *Registry) sortedAccounts() []hostAccount {
	return slices.SortedFunc(maps.Values(r.accounts), func(a, b hostAccount) int { return cmp.Compare(a.host, b.host) })
}

func encodeStatement(s Statement) *storev1.Statement {
	return &storev1.Statement{Host: uint32(s.Host), AfterAgent: s.After.Agent, AfterNumber: s.After.Number, Accounts: each(s.Accounts, encodeAccount), IsLast: s.IsLast}
}

func decodeStatement(s *storev1.Statement) Statement {
	after := wire.AccountName{Agent: s.AfterAgent, Number: s.AfterNumber}
	return Statement{coflow.Host(s.Host), wire.Statement{After: after, Accounts: each(s.Accounts, decodeAccount)}, s.IsLast}
}

func encodeAccount(a wire.Account) *storev1.Account {
	return &storev1.Account{Agent: a.Agent, Number: a.Number, Follows: a.Follows, Totals: each(a.Used, func(u wire.Used) *storev1.Used {
		return &storev1.Used{Tenant: uint32(u.Tenant), Application: u.Application, Bytes: int64(u.Bytes), Branch: uint64(u.Branch)}
	})}
}

func decodeAccount(a *storev1.Account) wire.Account {
	totals := each(a.GetTotals(), func(u *storev1.Used) wire.Used {
		return wire.Used{Tenant: coflow.Tenant(u.Tenant), Application: u.Application, Bytes: coflow.Bytes(u.Bytes), Branch: coflow.Branch(u.Branch)}
	})
	return wire.Account{AccountName: wire.AccountName{Agent: a.GetAgent(), Number: a.GetNumber()}, Follows: a.GetFollows(), Used: totals}
}

func encodeHostAccount(a hostAccount) *storev1.HostAccount {
	last := encodeAccount(wire.Account{AccountName: a.AccountName, Used: a.totals})
	return &storev1.HostAccount{Host: uint32(a.host), Last: last, Closed: a.closed, Covered: uint32(a.covered)}
}

func decodeHostAccount(a *storev1.HostAccount) hostAccount {
	last := decodeAccount(a.Last)
	return hostAccount{last.AccountName, coflow.Host(a.Host), last.Used, a.Closed, Day(a.Covered)}
}
