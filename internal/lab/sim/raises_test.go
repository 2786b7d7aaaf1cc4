//go:build !race

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// operate has the operator make changes while a script plays.
func (s *script) operate(changes ...Change) {
	s.Changes = append(s.Changes, changes...)
	for _, c := range changes {
		s.scheduleChange(c, s.sim.machines)
	}
}

func (s *script) tenant(name string) int {
	return slices.IndexFunc(s.Workload.Tenants, func(t workload.Tenant) bool { return t.Name == name })
}

// The victim lives on its share when that is raised, and its host loses its lease a little later. A random run seldom has
// a tenant that gets so little else for a whole minute, and so seldom notices an agent that ignores a raise.
func TestAShareThatIsRaisedLiveIsPaid(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const at = 12 * time.Second
	rounds := []round{{length: 35 * time.Second}, {"cut-leases", 35 * time.Second, 0}}
	for name, changes := range map[string]func(*script) []Change{
		"its weight": func(s *script) []Change { return []Change{{at, record.Weight, s.tenant(victim), 50}} },
		"its rivals' weights": func(s *script) (changes []Change) {
			for i, rival := range s.Workload.Tenants {
				if rival.Name != victim {
					changes = append(changes, Change{at, record.Weight, i, 0.01})
				}
			}
			return changes
		},
		"the slice": func(*script) []Change { return []Change{{at, record.Slice, 0, 0.4}} },
		"the capacity": func(*script) []Change {
			return []Change{{6 * time.Second, record.Capacity, 0, 0.1}, {at, record.Capacity, 0, 1}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			squeezeHost0(t, map[string]float64{victim: 0.1, neighbour: 1}, rounds, func(s *script) {
				s.shuffle(neighbour, []transfer{giant(0, 2)}, nothing)
				s.shuffle(victim, []transfer{giant(0, 1)}, nothing)
				s.operate(changes(s)...)
			})
		})
	}
}
