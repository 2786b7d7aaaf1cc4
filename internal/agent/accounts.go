package agent

import (
	"slices"
	"syscall"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// An ExitAccount is the digest of what an exit knew for good of a tunnel or a binding. Package tunnel says what that is.
// Accounts are kept in the ledger, so that the next agent can answer an entrance which has not heard the end.
type ExitAccount struct {
	Forward coflow.FlowID
	Digest  uint64
	Brief   bool `json:",omitempty"` // The tunnel was soon over. Such are many, and must not crowd out the others.
}

// maxExitAccounts is how many brief ones an agent keeps, and how many others. It forgets the oldest, which only fails a coflow
// that it might have spared.
const maxExitAccounts = 1 << 13

// exitAccounts are guarded by the agent's lock.
type exitAccounts struct{ brief, others latestAccounts }

type latestAccounts struct {
	all     []ExitAccount
	unsaved int // how many of the last ones
}

func (e *exitAccounts) add(accounts ...ExitAccount) {
	for _, account := range accounts {
		l := &e.others
		if account.Brief {
			l = &e.brief
		}
		l.all = append(l.all[max(len(l.all)+1-maxExitAccounts, 0):], account)
		l.unsaved = min(l.unsaved+1, len(l.all))
	}
}

func (e *exitAccounts) all() []ExitAccount { return slices.Concat(e.brief.all, e.others.all) }

// save returns those that have been added since its last call, or else all.
func (e *exitAccounts) save(all bool) (accounts []ExitAccount) {
	for _, l := range []*latestAccounts{&e.brief, &e.others} {
		if all {
			l.unsaved = len(l.all)
		}
		accounts = append(accounts, l.all[len(l.all)-l.unsaved:]...)
		l.unsaved = 0
	}
	return accounts
}

func (e *exitAccounts) have(wanted func(ExitAccount) bool) bool {
	return slices.ContainsFunc(e.others.all, wanted) || slices.ContainsFunc(e.brief.all, wanted)
}

func (e *exitAccounts) concern(forward coflow.FlowID) bool {
	return e.have(func(a ExitAccount) bool { return a.Forward == forward })
}

// KeepAccount has an account written to the ledger soon.
func (a *Agent) KeepAccount(account ExitAccount) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.accounts.add(account)
	clock.Wake(a.ledger.wake)
}

// HasAccount reports whether this agent or an earlier one has kept an account.
func (a *Agent) HasAccount(account ExitAccount) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.accounts.have(func(kept ExitAccount) bool { return kept.Forward == account.Forward && kept.Digest == account.Digest })
}

// WatchServer has the survivor give the account of a binding, should this agent die. It returns nil if no survivor takes
// the server's socket now. The survivor's copy may outlast unwatch, so closing the socket no longer resets it at once.
func (a *Agent) WatchServer(forward coflow.FlowID, socket syscall.RawConn) (unwatch func()) {
	a.startSurvivor()
	id := a.survivor.lastID.Add(1)
	if !a.survivor.offer(Watch{ID: id, Binding: forward}, socket) {
		return nil
	}
	return func() { a.survivor.send(Watch{ID: id}, nil) }
}
