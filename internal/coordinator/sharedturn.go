package coordinator

import (
	"sync"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// A sharedTurn lets a crowd of calls put brief questions to the planner in one of its turns. After a failover a large cluster has
// thousands of late tickets. With a turn for each, the next plan would queue behind them all.
type sharedTurn struct {
	mu    sync.Mutex
	tasks []plannerTask
	next  func() // takes the turn that has not begun, or is nil
}

// run is like a call of withPlanner.
func (s *sharedTurn) run(withPlanner func(plannerTask), task plannerTask) {
	s.mu.Lock()
	s.tasks = append(s.tasks, task)
	if s.next == nil {
		s.next = sync.OnceFunc(func() { withPlanner(s.runAll) })
	}
	turn := s.next
	s.mu.Unlock()
	turn()
}

func (s *sharedTurn) runAll(p *plan.Planner, now coflow.Time) {
	s.mu.Lock()
	tasks := s.tasks
	s.tasks, s.next = nil, nil
	s.mu.Unlock()
	for _, task := range tasks {
		task(p, now)
	}
}
