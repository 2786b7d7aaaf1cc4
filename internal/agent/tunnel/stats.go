package tunnel

import (
	"maps"

	"github.com/shufflefair/shufflefair/internal/agent/inplace"
)

// Clean is how Stats count a connection that ended with no error.
const Clean Code = "clean"

// Outcomes are the ways in which a connection can end.
var Outcomes = []Code{Clean, BadToken, CoflowClosed, AgentFull, PortNotAllowed, PeerUnreachable, TargetFailed, ClientFailed, WrongUser, Draining, Stale, Unconfirmed}

// Stats are a snapshot of a service.
type Stats struct {
	Entrances    int
	Entering     int             // open connections that entered on this host
	Leaving      int             // and those that leave here
	Parked       int             // pooled connections, at either end, that are in no coflow
	Unregistered uint64          // times that a connection has entered a standing coflow here
	Ended        map[Code]uint64 // of those that entered here, by outcome
	InPlace      inplace.Stats
}

// Stats takes a snapshot.
func (s *Service) Stats() Stats {
	inPlace := s.inPlace.Stats() // This takes the agent's lock, which comes before the service's.
	s.mu.Lock()
	defer s.mu.Unlock()
	stats := Stats{Entering: len(s.flowPairs), Leaving: len(s.exits), Unregistered: s.unregistered, Ended: maps.Clone(s.outcomes)}
	stats.InPlace = inPlace
	for _, entrances := range s.entrances {
		stats.Entrances += len(entrances)
	}
	for _, q := range s.quotas {
		stats.Parked += q.parked.Len()
	}
	return stats
}

// count notes how a connection ended, and passes the error on.
func (s *Service) count(err error) error {
	code := Clean
	if err != nil {
		code = WithCode(err).Code
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.outcomes[code]++
	return err
}
