package coordinator

import (
	"errors"
	"reflect"
	"slices"
	"sync"

	"github.com/shufflefair/shufflefair/internal/auth/issuer"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/consensus/replica"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
)

// A member with no leader cannot know how much of its log is committed, and after a restart has applied none of it. So it
// checks tokens against its whole log. That is safe, since nobody is given a token before the commit.

var errTokensUnknown = errors.New("this member cannot tell whose token that is")

// authenticateByLog is authenticate for a call that needs no leader. A member whose log is empty knows no tokens, so it
// accepts an administrator's from the configuration file. It has only its own health to show then.
func (a *apiServer) authenticateByLog(token string) (registry.Caller, error) {
	if a.leading() != nil {
		return a.authenticate(token)
	}
	setup := a.logged.of(a.replica, a.state)
	switch {
	case setup == nil || issuer.IsJWT(token) && !slices.EqualFunc(setup.Issuers, a.Setup().Issuers, sameIssuer):
		return registry.Caller{}, errTokensUnknown
	case setup.Revision == 0 && slices.Contains(a.node.AdminTokens, trust.HashToken(token)):
		return registry.Caller{Admin: true}, nil
	}
	by, err := a.authenticateIn(setup, token)
	if err != nil && setup.Revision == 0 {
		err = errTokensUnknown
	}
	return by, err
}

func sameIssuer(a, b registry.Issuer) bool { return reflect.DeepEqual(a, b) }

// A loggedSetup is the setup that a member's whole log would give. It is worked out once for each end of the log, since
// strangers can ask for it.
type loggedSetup struct {
	mu    sync.Mutex
	end   replica.Position
	setup *registry.Setup
}

// of returns nil if the log cannot be read at present.
func (l *loggedSetup) of(log *replica.Replica, state *stateMachine) *registry.Setup {
	l.mu.Lock()
	defer l.mu.Unlock()
	if end := log.Last(); end != l.end || l.setup == nil {
		l.end, l.setup = end, nil
		if entries, whole := log.Unapplied(); whole {
			l.setup = state.setupAfter(entries)
		}
	}
	return l.setup
}

// setupAfter applies entries to a copy of the registry. Some may have been applied since they were read, but a change of
// the setup never takes effect twice.
func (m *stateMachine) setupAfter(entries []replica.Entry) *registry.Setup {
	var arena registry.Arena
	var all []decodedEntry
	var needed int
	for i, e := range entries {
		d := decodeEntry(&arena, e.Data)
		if d.err != nil {
			return nil
		}
		if change, is := d.command.(registry.Configure); is && change.Revision >= m.setup.Load().Revision {
			needed = i + 1
		}
		all = append(all, d)
	}
	if needed == 0 {
		return m.setup.Load()
	}
	m.changing.Lock()
	snapshot := m.registry.Snapshot()
	m.changing.Unlock()
	copied, err := registry.Restore(snapshot.Encode())
	if err != nil {
		return nil
	}
	for _, d := range all[:needed] {
		_, _ = copied.Apply(d.now, d.command) // A refused command changes nothing.
	}
	return copied.Setup()
}
