package coordinator

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// keepAlive notes that the caller still needs one of its active coflows. It does not wait for the planner.
func (c call) keepAlive(id coflow.ID) {
	c.term.state.consult(c.coflow(id), func(found registry.Coflow, _ registry.Command, err error) {
		if err == nil && found.State == coflow.Active {
			c.term.keptAlive.Store(id, struct{}{})
		}
	})
}

// passOnKeepAlives tells the planner what keepAlive has noted.
func (t *term) passOnKeepAlives() {
	var needed []coflow.ID
	for id := range t.keptAlive.Range {
		t.keptAlive.Delete(id)
		needed = append(needed, id.(coflow.ID))
	}
	if len(needed) > 0 {
		t.withPlanner(func(p *plan.Planner, now coflow.Time) { p.KeepAlive(now, needed) })
	}
}
