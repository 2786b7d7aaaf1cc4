package host

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A host may be slower than its ports: short of processor, or on a worse link than it was told. Its gates would then fill
// queues in which nothing has priority. So it times its messages, and brakes the gates while many of them are late.
// If they are all one peer's, it is for that peer to brake.

const (
	// A round trip is late if it has queued for this long, besides a long frame's stretch. The credit that is out may
	// queue for most of that on the wire of a port that is merely full.
	tolerated = urgentCredit + 2*time.Millisecond
	// A round has at least so many round trips, and lasts at least so long.
	roundTrips = 8
	roundTime  = 20 * time.Millisecond
	idleRound  = 10 * roundTime // one so long shows that the host has had little to do
	// A hiccup makes this part of a round's trips late.
	forgiven = 0.25
	// A round that is all late takes backoff off the pace. One that is forgiven adds recovery for each roundTime.
	backoff   = 0.4
	recovery  = 0.05
	leastPace = 0.04
	// Below severePace a host bears a longer queue, in proportion, so that one whose paths are merely long does not stop.
	// It also asks its peers for fewer messages, and goes on asking for severeFor.
	severePace = 0.5
	severeFor  = 2 * time.Second
	// A delay that outlasts that is the path's own, and is learnt in about so many round trips.
	relearn = 64
	// A rescue takes a round trip and a half, and may need a second try.
	farTrip = 150 * time.Millisecond
)

// strain finds the part of its ports that a host can carry.
type strain struct {
	pace        float64
	usualQueue  time.Duration
	severeUntil coflow.Time
	paths       map[coflow.Host]path

	began, firstAt coflow.Time // the round, and when its first trip ended
	trips, late    int
	latePeer       coflow.Host // the last
	several        bool        // peers have been late
}

// A path has two lengths: the shortest round trip ever, and the one that is taken for normal, which is at most longestPath.
type path struct {
	shortest, normal        time.Duration
	usualQueue, latestQueue time.Duration // over the shortest
	timedAt                 coflow.Time
}

func (s *strain) braking() bool { return s.pace < 1 }

func (s *strain) severe(now coflow.Time) bool { return now < s.severeUntil }

// queue is how much longer than its path a round trip may be expected to take, if this host is why.
func (s *strain) queue(now coflow.Time) time.Duration {
	if !s.severe(now) {
		return 0
	}
	return s.usualQueue
}

// queueTo is how long round trips to a peer have queued, if any has been timed lately.
func (s *strain) queueTo(now coflow.Time, peer coflow.Host) (usual, latest time.Duration) {
	if p := s.paths[peer]; now-p.timedAt < severeFor {
		return p.usualQueue, p.latestQueue
	}
	return 0, 0
}

// far reports whether the last round trip to a peer left progress no time to spare. That may be a queue's doing, but a
// path that has grown longer looks the same, so such a peer is kept waiting as little as may be.
func (s *strain) far(peer coflow.Host) bool {
	p := s.paths[peer]
	return p.shortest+p.latestQueue > farTrip
}

// timed takes a round trip that has just ended.
func (h *Host) timed(now coflow.Time, peer coflow.Host, trip time.Duration) {
	h.doubts.time(now, peer, trip)
	borne := float64(tolerated+h.gates[coflow.Ingress].Stretch()) * max(1, severePace/h.strain.pace)
	if h.strain.count(now, peer, h.strain.delay(now, peer, trip) > time.Duration(borne)) {
		h.latest.Braking = max(h.latest.Braking, 1-h.strain.pace)
		for _, g := range h.gates {
			g.Brake(h.strain.pace)
		}
	}
}

// delay is how much of a round trip was spent in queues.
func (s *strain) delay(now coflow.Time, peer coflow.Host, trip time.Duration) time.Duration {
	p, known := s.paths[peer]
	if !known || trip < p.shortest {
		p.shortest = trip
	}
	if !known || trip < p.normal {
		p.normal = min(trip, longestPath)
	} else if s.pace < severePace {
		p.normal = min(p.normal+(trip-p.normal)/relearn, longestPath)
	}
	queue := min(trip-p.shortest, time.Second)
	usual, _ := s.queueTo(now, peer)
	p.usualQueue, p.latestQueue, p.timedAt = usual+(queue-usual)/roundTrips, queue, now
	s.paths[peer] = p
	s.usualQueue += (queue - s.usualQueue) / (2 * roundTrips)
	return trip - p.normal
}

// regained is what a forgiven round adds to the pace. One that is long because its messages gathered must not make it leap.
func regained(round time.Duration) float64 {
	if round < idleRound {
		round = min(round, 2*roundTime)
	}
	return recovery * float64(round) / float64(roundTime)
}

// count adds a trip to the round, and reports whether that has ended it and set the pace.
func (s *strain) count(now coflow.Time, peer coflow.Host, late bool) bool {
	if s.trips++; s.trips == 1 {
		s.firstAt = now
	}
	if late {
		s.several = s.several || s.late > 0 && peer != s.latePeer
		s.late, s.latePeer = s.late+1, peer
	}
	if s.trips < roundTrips || now-s.firstAt < roundTime {
		return false
	}
	if excess := float64(s.late)/float64(s.trips) - forgiven; excess > 0 && s.several {
		s.pace = max(s.pace*(1-backoff*excess/(1-forgiven)), leastPace)
	} else if s.late < s.trips { // or else one peer has told nothing of this host
		s.pace = min(s.pace+regained(now-s.began), 1)
	}
	if s.pace < severePace {
		s.severeUntil = now + severeFor
	}
	s.began, s.trips, s.late, s.several = now, 0, 0, false
	return true
}
