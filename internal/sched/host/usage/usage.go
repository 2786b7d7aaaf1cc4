// Package usage gathers the figures that a host reports only for people to see. What applications have used is repeated until
// the log has it. A report that is lost takes its other figures with it.
package usage

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// Beyond maxApplications, only tenants are told apart.
const maxApplications = 256

// StandingApplication is billed for the bytes of a standing coflow.
const StandingApplication = "(standing)"

// A Book has one host's figures.
type Book struct {
	shares     []wire.Share // since the host started
	toldShares []wire.Share // the same, as of the last TakeShares
	bursts     []wire.Burst
	forks      coflow.Forks
	accounts

	unanswered map[coflow.ID]Unanswered // They belong to the open account.
	pressing   uint64                   // the version in which they last rose, or passed on to a later account
	offsets    map[coflow.FlowKey]coflow.Bytes
}

// NewBook returns an empty one for an incarnation of the host's agent.
func NewBook(incarnation uint64) Book {
	first := wire.Account{AccountName: wire.AccountName{Agent: incarnation, Number: 1}}
	return Book{accounts: accounts{open: first, awaited: 1}, unanswered: map[coflow.ID]Unanswered{}, offsets: map[coflow.FlowKey]coflow.Bytes{}}
}

// AddShare adds to what a tenant has received on this host, and has been entitled to.
func (b *Book) AddShare(tenant coflow.Tenant, received, entitled coflow.Bytes) {
	share := b.shareOf(tenant)
	share.Entitled += entitled
	share.Received += received
}

// AddTimeAtCap adds to how long a tenant's cap has bound on this host's ports.
func (b *Book) AddTimeAtCap(tenant coflow.Tenant, span time.Duration) {
	b.shareOf(tenant).AtCap += span
}

func (b *Book) shareOf(tenant coflow.Tenant) *wire.Share {
	i := slices.IndexFunc(b.shares, func(s wire.Share) bool { return s.Tenant == tenant })
	if i < 0 {
		i = len(b.shares)
		b.shares = append(b.shares, wire.Share{Tenant: tenant})
	}
	return &b.shares[i]
}

// Shares returns the totals.
func (b *Book) Shares() []wire.Share { return slices.Clone(b.shares) }

// TakeShares returns what the shares have gained since the last call.
func (b *Book) TakeShares() (gains []wire.Share) {
	for i, now := range b.shares {
		was := wire.Share{Tenant: now.Tenant}
		if i < len(b.toldShares) {
			was = b.toldShares[i]
		}
		if now != was {
			gains = append(gains, wire.Share{Tenant: now.Tenant, Entitled: now.Entitled - was.Entitled, Received: now.Received - was.Received, AtCap: now.AtCap - was.AtCap})
		}
	}
	b.toldShares = append(b.toldShares[:0], b.shares...)
	return gains
}

// LearnForks says whose the tenants' numbers are from now on.
func (b *Book) LearnForks(forks coflow.Forks) { b.forks = forks }

// AddBurst keeps a burst of an inferred coflow, if a report has room for it.
func (b *Book) AddBurst(source coflow.Source, one wire.Burst) {
	one.Source = source
	if len(b.bursts) < wire.MaxBursts {
		b.bursts = append(b.bursts, one)
	}
}

// TakeBursts returns those that have been added since the last call.
func (b *Book) TakeBursts() (bursts []wire.Burst) {
	bursts, b.bursts = b.bursts, nil
	return bursts
}
