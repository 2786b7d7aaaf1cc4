package registry

import (
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// Two clients of one tenant register while the network loses answers and delays copies, both before the leader's
// screening and between that and the log. Room comes and goes, and the registry restarts from snapshots.
func TestNoCopyOverturnsAFinalAnswer(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newCluster(t, Limits{}, 1, 1)
		upTo := func(n int) int { return rapid.IntRange(0, n).Draw(t, "n") }
		drain := func(on bool) {
			apply(t, r, 0, Configure{Revision: r.setup.Revision, Hosts: []Host{{Name: "h0", Draining: on}}})
		}
		screen := func(reg Register) (Command, error) {
			if fence, err := r.Screen(reg.Tenant, reg.Generation); fence != nil || err != nil {
				return fence, err
			}
			return reg, r.Check(0, reg)
		}
		var late []func()
		send := func(reg Register, unanswered bool) error {
			command, err := screen(reg)
			switch {
			case unanswered && err == nil && upTo(1) == 0:
				late = append(late, func() { _, _ = r.Apply(0, command) })
			case err == nil:
				_, err = r.Apply(0, command)
			}
			return err
		}
		names := []string{"a", "b"}
		attempts := []coflow.Attempts{{Next: coflow.FirstGeneration}, {Next: coflow.FirstGeneration}}
		admitted := map[string]bool{} // by the final answers
		for len(admitted) < len(names) {
			who := upTo(1)
			if _, done := admitted[names[who]]; done {
				who = 1 - who
			}
			a := &attempts[who]
			reg := Register{Name: names[who], Hosts: []coflow.Host{0}, Generation: a.Next}
			drain(upTo(2) > 0)
			switch upTo(5) {
			case 1:
				a.Lost()
				late = append(late, func() { _ = send(reg, true) })
			case 2:
				a.Lost()
				_ = send(reg, true)
			case 3:
				if len(late) > 0 {
					i := upTo(len(late) - 1)
					late[i]()
					late = slices.Delete(late, i, i+1)
				}
			case 4:
				r, _ = Restore(r.Snapshot().Encode())
			default:
				err := send(reg, false)
				if stale, is := errors.AsType[*Stale](err); is {
					a.Stale(stale.Current)
				} else if a.Answered() {
					admitted[reg.Name] = err == nil
				}
			}
		}
		drain(false)
		for i := 0; i < len(late); i++ {
			late[i]()
		}
		for name, want := range admitted {
			if _, exists := r.Named(0, name); exists != want {
				t.Fatalf("the final answer about %s was admitted: %v, and it exists: %v", name, want, exists)
			}
		}
	})
}
