package registry

import (
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A fullRoom is a cluster in which tenant 0's jobs have taken all room for quotas. The first has been idle for longest.
type fullRoom struct {
	*Registry
	turns   QuotaTurns
	holders []Quota
}

const anHourIn = coflow.Time(time.Hour)

func jobOf(tenant coflow.Tenant, n byte) Quota {
	return Quota{Tenant: tenant, Slots: 8, Token: TokenHash{n}}
}

func newFullRoom(t *testing.T, limits Limits) *fullRoom {
	f := &fullRoom{Registry: newCluster(t, limits, 1, 2)}
	for n := byte(1); f.SlotsFor(jobOf(0, n)) > 0; n++ {
		f.holders = append(f.holders, delegate(t, f.Registry, jobOf(0, n)))
	}
	f.recalled(anHourIn)
	return f
}

// recalled has all holders ask at some time.
func (f *fullRoom) recalled(now coflow.Time) (ids []coflow.ID) {
	for i, q := range f.holders {
		if f.turns.Hear(now, q.First, now-anHourIn+time.Duration(len(f.holders)-i)*time.Minute) {
			ids = append(ids, q.First)
		}
	}
	return ids
}

// GF1 and GF3.
func TestOnlyTheIdlestHolderGivesWayAndOnlyToTheNewcomer(t *testing.T) {
	for name, limits := range map[string]Limits{"the tenant's limit": {TenantActive: 100}, "the cluster's": {Active: 100}} {
		t.Run(name, func(t *testing.T) {
			f := newFullRoom(t, limits)
			newcomer, idlest := jobOf(0, 200), f.holders[0]
			for range 3 {
				f.turns.Await(f.Registry, anHourIn, newcomer, 0)
			}
			if got := f.recalled(anHourIn); !slices.Equal(got, []coflow.ID{idlest.First}) {
				t.Fatalf("of %d quotas %v are recalled, want only %d", len(f.holders), got, idlest.First)
			}
			apply(t, f.Registry, 0, Delegate{Release: []coflow.ID{idlest.First}})
			f.holders = f.holders[1:]
			former, stranger := jobOf(0, 1), jobOf(1, 1)
			if f.turns.SlotsFor(f.Registry, former) > 0 || limits.Active > 0 && f.turns.SlotsFor(f.Registry, stranger) > 0 {
				t.Error("another job may take the room")
			}
			if f.turns.SlotsFor(f.Registry, newcomer) == 0 {
				t.Fatal("the newcomer gets no room")
			}
			newcomer.Key = TokenHash{200}
			apply(t, f.Registry, 0, Delegate{Quota: newcomer})
			f.turns.Served(newcomer)
			f.turns.Await(f.Registry, anHourIn, former, time.Duration(len(f.holders)+1)*time.Minute)
			if got := f.recalled(anHourIn); len(got) > 0 {
				t.Errorf("%v are recalled for the job that has given way", got)
			}
		})
	}
}

func TestNoHolderGivesWayToAnotherTenantOrWhileItIsSilent(t *testing.T) {
	f := newFullRoom(t, Limits{Active: 100})
	f.turns.Await(f.Registry, anHourIn, jobOf(1, 1), 0)
	f.turns.Await(f.Registry, anHourIn+holderSilence, jobOf(0, 200), 0)
	if got := f.recalled(anHourIn + holderSilence); len(got) > 0 {
		t.Errorf("%v are recalled", got)
	}
}

func TestRoomIsKeptOnlyForAWhile(t *testing.T) {
	f := newFullRoom(t, Limits{TenantActive: 100})
	f.turns.Await(f.Registry, anHourIn, jobOf(0, 200), 0)
	apply(t, f.Registry, 0, Delegate{Release: []coflow.ID{f.holders[0].First}})
	f.turns.Review(anHourIn + turnPatience)
	if f.turns.SlotsFor(f.Registry, jobOf(0, 1)) == 0 {
		t.Error("the room is still kept for a job that has gone")
	}
}
