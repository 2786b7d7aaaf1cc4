package registry

import (
	"maps"
	"slices"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
)

// U27
func TestNoHostBecomesTheOwnerOfAnothersMachine(t *testing.T) {
	r := newCluster(t, Limits{}, 0, 1)
	apply(t, r, 0, Configure{Revision: r.setup.Revision, Protocol: compat.Newest})
	for _, step := range []struct {
		what    string
		host    coflow.Host
		address string
		late    []coflow.Host
	}{
		{"a squatter comes first", 0, "10.0.0.1:7503", nil},
		{"its victim joins", 1, "10.0.0.1:7403", nil},
		{"it takes the default port for its address", 0, "10.0.0.1:7403", []coflow.Host{0}},
		{"it leaves", 0, "10.0.0.2:7403", nil},
		{"it returns", 0, "[::ffff:10.0.0.1]:7403", []coflow.Host{0}},
		{"another joins there", 2, "10.0.0.1:7603", []coflow.Host{0, 2}},
		{"that one moves to a machine of its own", 2, "10.0.0.3:7603", []coflow.Host{0}},
		{"another takes its very address", 3, "10.0.0.3:7603", []coflow.Host{0, 3}},
	} {
		h, known := r.setup.Host(step.host)
		if !known {
			h = Host{ID: step.host, Name: string('a' + rune(step.host)), JoinKey: TokenHash{1}}
		}
		apply(t, r, 0, Configure{Revision: r.setup.Revision, Hosts: []Host{r.setup.Moved(h, step.address)}})
		if late := slices.Sorted(maps.Keys(r.setup.Latecomers())); !slices.Equal(late, step.late) {
			t.Errorf("after %s, the latecomers are %v", step.what, late)
		}
	}
}
