package registry

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/net/compat"
)

// OB2. A member of protocol 12 reads a page's next as an ID.
func TestPagesGoByIDsUntilTheUpgradeIsFinished(t *testing.T) {
	r := New()
	apply(t, r, 0, Configure{Protocol: compat.Committed - 1, Admins: []TokenHash{{1}}, Tenants: []Tenant{{Name: "t", Weight: 1}}})
	c := apply(t, r, 0, Register{Name: "last", Arrival: 1 << 50})
	next := r.setup.NextAfter(c)
	if cursor, err := r.CursorOf(Caller{}, next); next != uint64(c.ID) || cursor != c.Cursor() {
		t.Errorf("after coflow %d comes %d, which reads as %d: %v", c.ID, next, cursor, err)
	}
}
