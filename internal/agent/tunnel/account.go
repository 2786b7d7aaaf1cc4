package tunnel

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A bindingAccount is what one end of a pooled connection knows of a binding whose end the agents could not agree on. It counts
// from the connection's start: what its own program has written, and what it has certainly read.
//
// The entrance gives one only of a binding that has ended, and the exit only of a connection that it has reset. So if the
// two are the same, each program has read all that the other wrote, and the leader can count the binding as finished.
type bindingAccount struct{ toServer, toClient uint64 }

// accountPeriod is how often an entrance looks at a binding that has ended, and is not over.
const accountPeriod = 200 * time.Millisecond

// digest is never 0. The binding is named by its forward flow.
func (a bindingAccount) digest(forward coflow.FlowID) uint64 {
	sum := sha256.Sum256(fmt.Append(nil, uint64(forward), a.toServer, a.toClient))
	return binary.BigEndian.Uint64(sum[:]) | 1
}

// accountIfSlow gives the entrance's account whenever the client has caught up with an answer that stands still, until ctx ends.
func (m *pooledEntrance) accountIfSlow(ctx context.Context, l *binding, forward coflow.FlowID, counted *agent.Connection) {
	select {
	case <-l.read:
	case <-ctx.Done():
		return
	}
	s := m.socket
	var given uint64
	for before := s.written.Load(); clock.Pause(ctx, accountPeriod); {
		written := s.written.Load()
		if _, closed := stateOf(s.conn); closed == nil && written == before && s.taken.Load() < written {
			_ = s.noteTaken() // What cannot be seen is not taken.
		}
		if digest := (bindingAccount{l.sent, written}).digest(forward); written == before && s.taken.Load() >= written && digest != given {
			counted.GiveAccount(digest)
			given = digest
		}
		before = written
	}
}

// serversAccount returns false if the socket has been closed or reset, since bytes may have gone with it.
func (s *socket) serversAccount() (_ bindingAccount, seen bool) {
	if _, closed := stateOf(s.conn); closed != nil {
		return bindingAccount{}, false
	}
	_ = s.noteTaken() // What cannot be seen is not taken.
	a := bindingAccount{toServer: s.taken.Load(), toClient: s.writtenSoFar()}
	own, closed := stateOf(s.conn)
	return a, closed == nil && !own.reset
}
