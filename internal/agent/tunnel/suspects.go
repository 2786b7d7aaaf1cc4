package tunnel

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A host is suspect for a while after a link's dial of its agent has failed. That agent may have come back a moment ago, so
// it is dialled once more before a claim is refused. It may also be behind a full queue, while hundreds of claims wait and
// are tried again. So they share those dials, and a host that gives no answer gets few.
//
// The lock is never held during a dial, and no other is taken under it.

const (
	suspectFor = 2 * time.Second // Flows that wait for its agent dial more often than that.
	secondDial = 250 * time.Millisecond
	// silentFor is how long a second dial that got no answer stands for all others.
	silentFor = 5 * time.Second
)

// The zero value of suspects has none.
type suspects struct {
	dials singleflight.Group

	mu     sync.Mutex
	byName map[string]suspect
}

type suspect struct{ failedAt, silentAt time.Time }

func (s *suspects) add(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byName == nil {
		s.byName = map[string]suspect{}
	}
	s.byName[name] = suspect{time.Now(), s.byName[name].silentAt}
}

// isDown reports whether a host is suspect, and stays so after whatever dial is due.
func (s *suspects) isDown(name string, dial func() error) bool {
	down, _, _ := s.dials.Do(name, func() (any, error) {
		s.mu.Lock()
		was := s.byName[name]
		s.mu.Unlock()
		if isSuspect := time.Since(was.failedAt) < suspectFor; !isSuspect || time.Since(was.silentAt) < silentFor {
			return isSuspect, nil
		}
		err := dial()
		s.mu.Lock()
		defer s.mu.Unlock()
		if failure, is := errors.AsType[net.Error](err); is && failure.Timeout() {
			s.byName[name] = suspect{s.byName[name].failedAt, time.Now()}
		} else if err == nil {
			delete(s.byName, name)
		}
		return err != nil, nil
	})
	return down.(bool)
}

// isDown reports whether a claim on a connection to a host must be refused. A link that is up again shows that it need not.
func (s *Service) isDown(h wire.HostEntry) bool {
	return s.suspects.isDown(h.Name, func() error { return dialOnce(s.ctx, h.Address) }) && !s.agent.IsLinkedTo(h.Name)
}

func dialOnce(ctx context.Context, address string) error {
	conn, err := (&net.Dialer{Timeout: secondDial}).DialContext(ctx, "tcp", address)
	if err == nil {
		conn.Close()
	}
	return err
}
