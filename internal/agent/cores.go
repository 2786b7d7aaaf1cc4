package agent

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	"github.com/shufflefair/shufflefair/internal/sys/priority"
)

// stepped follows each step of the core, and returns when it needs another.
func (a *Agent) stepped(now coflow.Time) coflow.Time {
	if a.core.WantsCoreUse(now) {
		clock.Wake(a.coresWanted)
	}
	return a.acks.stepped(now)
}

// sampleCores tells the core how the host's cores are used, whenever it wants to know. That takes too long to do under the lock.
func (a *Agent) sampleCores() {
	var was priority.CoreTimes
	for wasAt := coflow.Time(0); ; {
		select {
		case <-a.ctx.Done():
			return
		case <-a.coresWanted:
		}
		is, now := priority.ReadCoreTimes(), clock.Now()
		if span := now - wasAt; span < 3*host.CoreUsePeriod && is.Cores > 0 && is.Cores == was.Cores {
			whole := span.Seconds() * float64(is.Cores)
			a.lock()
			a.core.CoresUsed(a.now, (is.Idle-was.Idle).Seconds()/whole, (is.Kernel-was.Kernel).Seconds()/whole)
			a.stepAndUnlock()
		}
		was, wasAt = is, now
	}
}
