package host

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

const (
	// Of most stops a host can tell only by a late timer, so while flows wait it sleeps for no longer than pulse.
	pulse = 5 * time.Millisecond
	// Timers are this late on any busy machine.
	routineDelay = 3 * time.Millisecond
	// A host is noisy after any stop of noticeable.
	noticeable = 10 * time.Millisecond
	// It is fitful when it is longestStop behind, having caught up by 1 ms for every catchUp ms that it has run.
	// So it is after one such stop, or if it keeps losing over a sixth of its time.
	longestStop = 100 * time.Millisecond
	catchUp     = 5
	// A shorter stop than this counts for less. A crowded machine makes all its agents wait a few milliseconds at a time.
	fullStop = 20 * time.Millisecond
)

// stops is what a host knows of the times when it did not run. Its peers could not tell, since most of its messages are prompt.
type stops struct {
	ranAt                   coflow.Time
	behind                  time.Duration
	noisyUntil, fitfulUntil coflow.Time
}

// step notes that the host runs, so long after it had asked to, and returns what it must admit in its messages.
func (s *stops) step(now coflow.Time, late time.Duration) (admits wire.Flags) {
	gap, stop := now-s.ranAt, time.Duration(0)
	if late > routineDelay {
		stop = min(gap, late+pulse) // it may have begun while the host slept
	}
	lost := time.Duration(float64(stop) * min(stop.Seconds()/fullStop.Seconds(), 1))
	s.ranAt, s.behind = now, max(s.behind-(gap-stop)/catchUp, 0)+lost
	if stop >= noticeable {
		s.noisyUntil = now + excuse
	}
	if s.behind > longestStop {
		s.behind, s.fitfulUntil = longestStop, now+excuse
	}
	switch {
	case now < s.fitfulUntil:
		return wire.Fitful
	case now < s.noisyUntil:
		return wire.Noisy
	}
	return 0
}

// Resumed says that the host has just been paused on purpose, and not merely kept waiting. However brief, that was a fault.
func (h *Host) Resumed(now coflow.Time) {
	h.stops.fitfulUntil = now + excuse
	if h.admits == wire.Fitful {
		return
	}
	// What was due during the pause may have left already, admitting less, and the next message may be far off.
	h.admits = wire.Fitful
	clear(h.roll)
	tellEachPeer(h, now, h.outbound.all, h.note)
	tellEachPeer(h, now, h.inbound.all, func(in *Inbound) { h.reply(now, in, wire.Ack) })
}

// tellEachPeer picks one backlogged flow for each peer that is not yet on the roll.
func tellEachPeer[F end](h *Host, now coflow.Time, flows []F, tell func(F)) {
	for _, flow := range flows {
		if f := flow.common(); f.backlogged && f.linked && h.roll[f.Peer] == 0 {
			h.roll[f.Peer] = now
			tell(flow)
		}
	}
}

// nextPulse moves in steps, so that a busy host need not set its alarm again for each message.
func nextPulse(now coflow.Time) coflow.Time { return (now + pulse).Truncate(pulse / 2) }
