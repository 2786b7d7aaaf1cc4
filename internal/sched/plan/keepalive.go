package plan

import "github.com/shufflefair/shufflefair/internal/coflow"

// KeepAlive starts the idle time-outs of some coflows again, since their jobs still need them. A sealed one must end.
func (p *Planner) KeepAlive(now coflow.Time, needed []coflow.ID) {
	for _, id := range needed {
		if c := p.activeCoflow(id); c != nil && c.seal == nil {
			c.activeAt = max(c.activeAt, now)
		}
	}
}
