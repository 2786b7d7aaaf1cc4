package audit

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// wasLeftBehind reports whether a fault had struck an attempt's hosts by some time, and a higher attempt had delivered its flow.
// That one satisfies the seal, whatever the lower one's reader does when its host returns.
func (m *merge) wasLeftBehind(s *coflowRecord, f *flow, by coflow.Time) bool {
	return m.outOfContact(f).overlaps(span{f.in.opened, by}) && slices.ContainsFunc(s.flows, func(next flow) bool {
		return next.key.Flow == f.key.Flow && next.key.Attempt > f.key.Attempt && next.wholeAt() <= by+m.clockError
	})
}
