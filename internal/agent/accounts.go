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
}

// maxExitAccounts is how many an agent keeps. It forgets the oldest, which only fails a coflow that it might have spared.
const maxExitAccounts = 1 << 13

// exitAccounts are guarded by the agent's lock. No element ever changes, so a slice of them can be read without it.
type exitAccounts struct {
	all     []ExitAccount
	unsaved int // how many of the last ones
}

func (e *exitAccounts) add(accounts ...ExitAccount) {
	e.all = append(e.all, accounts...)
	e.all = e.all[max(len(e.all)-maxExitAccounts, 0):]
	e.unsaved = min(e.unsaved+len(accounts), len(e.all))
}

// save returns those that have been added since its last call, or else all.
func (e *exitAccounts) save(all bool) []ExitAccount {
	from := len(e.all) - e.unsaved
	if all {
		from = 0
	}
	e.unsaved = 0
	return e.all[from:]
}

func (e *exitAccounts) concern(forward coflow.FlowID) bool {
	return slices.ContainsFunc(e.all, func(a ExitAccount) bool { return a.Forward == forward })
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
	return slices.Contains(a.accounts.all, account)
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
