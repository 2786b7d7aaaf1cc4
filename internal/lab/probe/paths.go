package probe

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
)

const (
	// PingInterval is the time between pings to a peer that has not answered.
	PingInterval = 25 * time.Millisecond
	// IdleInterval is the least time between pings while all are answered.
	IdleInterval = 4 * PingInterval

	leastMissed  = 4  // pings in a row, so that lost datagrams make no stall
	mostPerRound = 64 // pings, so that the probe cannot sink its own host when that is in trouble

	// Hundreds of probes must not sink a peer either. One that answers late has a single ping at a time, until that is overdue.
	lateRest, latePatience = 2, 4 // times its delay
	// One that has missed so many is given up until it answers, and pinged seldom.
	mostMissed  = 80
	givenUpRest = time.Second
)

// Paths finds the stalls between one host and its peers. The caller carries the pings, which a peer echoes at once.
//
// A stall runs from when the first of a row of pings should have been answered until the last of them was sent, with no
// echo at all from that peer until a round later. Only pings that are a round apart make a row: to fewer, loss or a growing
// queue would look like silence.
//
// Only the senders of coflows that stand still here are pinged. A coflow is excused only while all its flows are, so one
// sender stands for all until it falls silent. The zero Paths is ready, and may be used concurrently.
type Paths struct {
	mu      sync.Mutex
	paths   map[coflow.Host]*path
	scouted coflow.Time
}

type path struct {
	pinged   coflow.Time
	waiting  bool // for any echo, since pinged
	alone    bool // that ping went to a late peer, and begins no row
	givenUp  bool
	quickest time.Duration // of all echoes, or 0 before the first
	delay    time.Duration // of the last echo
	silence                // the present one
	past     []silence
}

// A silence is a row of pings that each went a round without an echo.
type silence struct {
	missed      int
	first, last coflow.Time   // when they were sent
	usual       time.Duration // the path's delay when it began
}

func (p *path) rest() time.Duration {
	if p.givenUp {
		return givenUpRest
	}
	return max(IdleInterval, lateRest*p.delay)
}

func (p *path) miss() {
	p.last = p.pinged
	p.missed = p.missed + 1
	if p.missed == 1 {
		p.first = p.pinged
		p.usual = p.delay
	}
	p.givenUp = p.missed == mostMissed
}

func (p *path) endSilence() {
	if p.missed >= leastMissed {
		p.past = append(p.past, p.silence)
	}
	p.waiting = false
	p.silence = silence{}
}

// Next returns whom to ping now, given the senders of each coflow that stands still. Calls must be a PingInterval apart or more.
func (s *Paths) Next(now coflow.Time, still [][]coflow.Host) (ping []coflow.Host) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for peer, p := range s.paths {
		if !p.waiting || p.alone && now-p.pinged < latePatience*p.delay {
			continue
		}
		if !p.alone {
			p.miss()
		}
		if !p.givenUp && slices.ContainsFunc(still, func(senders []coflow.Host) bool { return slices.Contains(senders, peer) }) {
			p.pinged = now
			p.alone = false
			ping = append(ping, peer)
		} else {
			p.endSilence()
		}
	}
	scout := now-s.scouted >= IdleInterval
	if scout {
		s.scouted = now
	}
	for _, senders := range still {
		if !slices.ContainsFunc(senders, func(peer coflow.Host) bool { return s.to(peer).missed > 1 }) {
			if !scout {
				continue
			}
			senders = senders[rand.N(len(senders)):][:1]
		}
		for _, peer := range senders {
			if p := s.to(peer); !p.waiting && now-p.pinged >= p.rest() && len(ping) < mostPerRound {
				p.pinged = now
				p.waiting = !p.givenUp
				p.alone = p.delay > PingInterval
				ping = append(ping, peer)
			}
		}
	}
	return ping
}

func (s *Paths) to(peer coflow.Host) *path {
	if s.paths == nil {
		s.paths = map[coflow.Host]*path{}
	}
	if s.paths[peer] == nil {
		s.paths[peer] = new(path)
	}
	return s.paths[peer]
}

// Echo takes a peer's answer to any ping, and how long that took.
func (s *Paths) Echo(peer coflow.Host, roundTrip time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.to(peer)
	p.endSilence()
	p.givenUp = false
	p.delay = roundTrip
	if p.quickest == 0 || roundTrip < p.quickest {
		p.quickest = roundTrip
	}
}

// Stalls returns those that were seen from the host self. It waits for the end, since a path that is merely long is known
// by its quickest echo.
func (s *Paths) Stalls(self coflow.Host) (stalls []record.Stall) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for peer, p := range s.paths {
		p.endSilence()
		for _, x := range p.past {
			// A late peer's queue may have grown since its last echo, so the row too must be overdue.
			if due := x.first + max(p.quickest, latePatience*x.usual); x.last-due > record.StallThreshold {
				stalls = append(stalls, record.Stall{Start: due, End: x.last, Hosts: []coflow.Host{self}, Peer: &peer})
			}
		}
	}
	return stalls
}
