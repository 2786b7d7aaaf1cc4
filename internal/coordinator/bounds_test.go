package coordinator

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
)

func TestAnAdministratorsFloodForOneTenantSparesTheOthers(t *testing.T) {
	var c callers
	enter := func(command registry.Command) bool {
		_, entered := c.enter(writeOf(registry.Caller{Admin: true}, command), maxWrites)
		return entered
	}
	for range maxWrites {
		enter(registry.Register{Tenant: 1})
	}
	if enter(registry.Register{Tenant: 1}) {
		t.Error("the flood has no bound")
	}
	if !enter(registry.Register{Tenant: 2}) || !enter(registry.Cancel{}) {
		t.Error("the flood keeps out another tenant's registration, or a cancellation")
	}
}
