package registry

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

func TestASilentHostExpiresReturnsAndIsRemovedOnlyMuchLater(t *testing.T) {
	const day = 24 * time.Hour
	r := New()
	apply(t, r, 0, Configure{Hosts: []Host{
		{ID: 0, Name: "listed", Address: "a:1"},
		{ID: 1, Name: "joined", Address: "b:1", JoinKey: TokenHash{1}},
		{ID: 2, Name: "old", Address: "c:1", JoinKey: TokenHash{2}},
		{ID: 3, Name: "new", Address: "c:1", JoinKey: TokenHash{3}},
	}})
	var absences Absences
	now := time.Hour
	wall := time.Hour
	for _, step := range []struct {
		what      string
		after     time.Duration
		leap      time.Duration // of the wall clock alone
		newLeader bool
		live      []coflow.Host
		want      string // with the expired in brackets
	}{
		{what: "the start", live: []coflow.Host{3}, want: "listed joined old new"},
		{what: "an address is reused", after: 2 * time.Second, live: []coflow.Host{3}, want: "listed joined (old) new"},
		{what: "a long silence", after: 10 * time.Minute, live: []coflow.Host{3}, want: "listed (joined) (old) new"},
		{what: "a return", after: day, live: []coflow.Host{1, 3}, want: "listed joined (old) new"},
		{what: "a leader that hears nobody", after: time.Second, want: "listed joined (old) new"},
		{what: "and goes on so", after: day, want: "listed joined (old) new"},
		{what: "a new leader with a wrong clock", newLeader: true, leap: 30 * day, live: []coflow.Host{3}, want: "listed joined (old) new"},
		{what: "its own ten minutes", after: 10 * time.Minute, live: []coflow.Host{3}, want: "listed (joined) new"},
		{what: "six days", after: 6 * day, live: []coflow.Host{3}, want: "listed (joined) new"},
		{what: "the seventh", after: day, live: []coflow.Host{3}, want: "listed new"},
	} {
		now += step.after
		wall += step.after + step.leap
		if step.newLeader {
			absences = Absences{}
		}
		if change, due := absences.Changes(r.Setup(), now, wall, func(h coflow.Host) bool { return slices.Contains(step.live, h) }); due {
			apply(t, r, wall, change)
		}
		var got []string
		for _, h := range r.Setup().Hosts {
			if h.Expired() {
				h.Name = "(" + h.Name + ")"
			}
			got = append(got, h.Name)
		}
		if strings.Join(got, " ") != step.want {
			t.Fatalf("after %s the hosts are %v, want %s", step.what, got, step.want)
		}
	}
}

func TestADisplacedHostKeepsItsNameUntilItHasBeenSilentForLong(t *testing.T) {
	r := New()
	apply(t, r, 0, Configure{Hosts: []Host{{ID: 0, Name: "victim", Address: "a:1"}, {ID: 1, Name: "squatter", Address: "a:1", JoinKey: TokenHash{1}}}})
	var absences Absences
	for _, silence := range []time.Duration{0, displaceAfter, defaultExpireHosts - time.Second, defaultExpireHosts} {
		now := time.Hour + silence
		if change, due := absences.Changes(r.Setup(), now, now, func(h coflow.Host) bool { return h == 1 }); due {
			apply(t, r, now, change)
		}
		if h, _ := r.Setup().Host(0); h.Expired() != (silence > 0) || h.Vacated() != (silence == defaultExpireHosts) {
			t.Errorf("after %v of silence the host is %+v", silence, h)
		}
	}
}

// X94. What is forgotten of removed hosts must not free their numbers, in whichever order they go.
func TestNoRemovedHostsNumberIsGivenAgain(t *testing.T) {
	r := New()
	apply(t, r, 0, Configure{Hosts: []Host{{ID: 0, Name: "a"}, {ID: 1, Name: "b"}, {ID: 2, Name: "c"}}})
	for _, id := range []coflow.Host{2, 0, 1} {
		apply(t, r, 0, Configure{Revision: r.Setup().Revision, RemoveHosts: []coflow.Host{id}})
		if next := r.Setup().NextHost(); next != 3 {
			t.Errorf("after the removal of host %d the next number is %d", id, next)
		}
	}
}

// X94. Each day a hundred hosts replace those of the day before.
func TestRemovedHostsAreForgottenInTheEnd(t *testing.T) {
	const day, daily, year = 24 * time.Hour, 100, 365
	r := New()
	for days := range 2 * year {
		setup := r.Setup()
		change, next := Configure{Revision: setup.Revision}, setup.NextHost()
		for _, h := range setup.Hosts {
			change.RemoveHosts = append(change.RemoveHosts, h.ID)
		}
		for id := next; id < next+daily; id++ {
			change.Hosts = append(change.Hosts, Host{ID: id, Name: fmt.Sprint("h", id), JoinKey: TokenHash{1}})
		}
		apply(t, r, time.Duration(days)*day, change)
		if listed := len(r.Setup().FormerHosts); listed > (year+30)*daily {
			t.Fatalf("after %d days %d removed hosts are still listed", days, listed)
		}
	}
}
