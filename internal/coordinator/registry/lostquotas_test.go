package registry

import (
	"errors"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
)

// K201, XG3
func TestATicketOfALostQuotaFailsWithAReason(t *testing.T) {
	token := TokenHash{1, 0}
	fence := func(r *Registry, _ Quota) Command {
		ages := QuotaAges{}
		ages.Overdue(r, 0)
		return ages.Overdue(r, fenceAfter)[0]
	}
	for name, c := range map[string]struct {
		protocol compat.Protocol
		end      func(*Registry, Quota) Command
		isLost   bool
	}{
		"a fence": {compat.Newest, fence, true},
		"its host's removal": {compat.Newest, func(r *Registry, _ Quota) Command {
			return Configure{Revision: r.Setup().Revision, RemoveHosts: []coflow.Host{0}}
		}, true},
		"its token's revocation": {compat.Newest, func(r *Registry, _ Quota) Command {
			return Configure{Revision: r.Setup().Revision, Revoked: &[]Expiry{{Token: token}}}
		}, true},
		"a release": {compat.Newest, func(_ *Registry, q Quota) Command { return Delegate{Release: []coflow.ID{q.First}} }, false},
		"a removal in an older log": {firstWithLostQuotas - 1, func(r *Registry, _ Quota) Command {
			return Configure{Revision: r.Setup().Revision, RemoveHosts: []coflow.Host{0}}
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := New()
			apply(t, r, 0, Configure{
				Protocol: c.protocol, Hosts: []Host{{Name: "h0", Address: "host:1"}},
				Tenants: []Tenant{{Name: "t0", Weight: 1}, {ID: 1, Name: "t1", Weight: 1}},
			})
			q := delegate(t, r, Quota{Slots: 4, Token: token})
			forgotten, unheard := q.First, q.First+coflow.FirstEntranceID
			apply(t, r, 0, Cancel{Coflow: apply(t, r, 0, Redeem{Name: "forgotten", ID: forgotten}).ID})
			apply(t, r, time.Hour, Expire{})
			apply(t, r, time.Hour, c.end(r, q))
			r, err := Restore(r.Snapshot().Encode())
			if err != nil {
				t.Fatal(err)
			}

			found, err := r.Get(Caller{}, unheard)
			if isLost := err == nil && found.ID == unheard && found.State == coflow.Failed && found.Reason != ""; isLost != c.isLost {
				t.Errorf("the ticket's coflow is %+v: %v", found, err)
			}
			if cancelled, _ := r.Apply(2*time.Hour, Cancel{Coflow: unheard}); cancelled != found {
				t.Errorf("a cancel has made it %+v", cancelled)
			}
			if _, err := r.Apply(2*time.Hour, Redeem{Name: "late", ID: unheard}); !errors.Is(err, ErrConflict) {
				t.Errorf("a late redemption gave %v", err)
			}
			if _, err := r.Get(Caller{Tenant: 1}, unheard); !errors.Is(err, ErrNotFound) {
				t.Errorf("another tenant got %v", err)
			}
			for _, id := range []coflow.ID{forgotten, q.First + coflow.QuotaIDs} {
				if found, err := r.Get(Caller{}, id); !errors.Is(err, ErrNotFound) {
					t.Errorf("coflow %d is %+v: %v", id, found, err)
				}
			}
		})
	}
}
