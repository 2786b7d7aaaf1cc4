package coordinator

import (
	"errors"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// OC5
func TestANewLeaderFinishesNoUpgradeBeforeItsHostsCouldReport(t *testing.T) {
	hosts := []*apiv1.Host{{Name: "heard", Live: true}, {Name: "gone", Expired: true}, {Name: "unheard"}}
	if err := checkAbsent(hosts, time.Second); !errors.Is(err, registry.ErrConflict) {
		t.Errorf("a new leader that misses a host says %v", err)
	}
	if err := errors.Join(checkAbsent(hosts[:2], 0), checkAbsent(hosts, absentAfter)); err != nil {
		t.Error(err)
	}
}
