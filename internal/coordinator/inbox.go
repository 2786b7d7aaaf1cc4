package coordinator

import (
	"sync"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A plannerTask runs under the planner's lock.
type plannerTask func(*plan.Planner, coflow.Time)

// An inbox is where the registry and others leave things for the planner's next turn, rather than wait for a plan to finish.
// Leaving something wakes nobody, but has that turn come within a period.
type inbox struct {
	timer *planTimer

	mu      sync.Mutex
	waiting mail
	taken   mail // in the last turn; guarded by the planner's lock
}

type mail struct {
	changes []plan.Change
	tasks   []postedTask
}

type postedTask struct {
	after int // so many of the changes
	run   plannerTask
}

func (in *inbox) change(c plan.Change) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.waiting.changes = append(in.waiting.changes, c)
	in.timer.ringBy(clock.Now() + plan.Period)
}

func (in *inbox) post(task plannerTask) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.waiting.tasks = append(in.waiting.tasks, postedTask{len(in.waiting.changes), task})
	in.timer.ringBy(clock.Now() + plan.Period)
}

// deliver runs each task, after the changes that came before it. It returns the remaining changes, which are valid until
// the next call.
func (in *inbox) deliver(take func([]plan.Change), run func(plannerTask)) []plan.Change {
	clear(in.taken.changes)
	clear(in.taken.tasks)
	in.mu.Lock()
	in.taken, in.waiting = in.waiting, mail{in.taken.changes[:0], in.taken.tasks[:0]}
	in.mu.Unlock()
	done := 0
	for _, task := range in.taken.tasks {
		take(in.taken.changes[done:task.after])
		done = task.after
		run(task.run)
	}
	return in.taken.changes[done:]
}
