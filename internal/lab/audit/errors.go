package audit

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
)

// checkErrorHasCause finds a flow that failed although nothing had happened to it. A fault of the coordinators is no cause.
// Nor is an ending as complete or unverified, once the flow runs.
func (m *merge) checkErrorHasCause(s *coflowRecord, f *flow, t *tally) {
	if f.out == nil || f.in != nil && f.in.clean || m.clockError == anySkew {
		return
	}
	failed, quit := f.out.failedAt(), f.out.quit
	if f.in != nil {
		failed, quit = min(failed, f.in.ended), min(quit, f.in.quit)
	}
	if failed >= m.length-m.clockError { // The run's end stops all flows.
		return
	}
	by := failed + m.clockError + tick // A host's clock is converted with rounding.
	struck := m.under(f, record.AgentKilled, record.AgentPaused, record.PathBroken, record.HostKilled, record.TasksExited, record.DiskLost)
	if quit <= by || struck.overlaps(span{min(f.out.opened, failed), by}) || s.mayHaveStopped(f, by) {
		return
	}
	t.breach(failed, "%v from host %d to host %d failed after %d bytes, though no fault had struck it and neither end had given up", f.key, f.src, f.dst, f.taken())
}

// mayHaveStopped reports whether, by some time, the job or the coflow's ending may have stopped a flow by right.
func (s *coflowRecord) mayHaveStopped(f *flow, by coflow.Time) bool {
	return slices.ContainsFunc(s.calls, func(c record.Call) bool {
		cameTooLate := c.State.Finished() && f.taken() == 0 && s.completableAt() <= by
		return cameTooLate || c.Op == record.Cancel && c.Start <= by || c.State == coflow.Failed // checkFailureHasCause judges that.
	}) || slices.ContainsFunc(s.flows, func(next flow) bool {
		return next.key.Flow == f.key.Flow && next.key.Attempt > f.key.Attempt && next.openedAt() <= by
	})
}
