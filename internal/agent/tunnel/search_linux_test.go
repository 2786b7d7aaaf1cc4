package tunnel

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/budget"
	"github.com/shufflefair/shufflefair/internal/net/connlimit"
)

// stalledPool returns a pool with one order that nobody applies.
func stalledPool(t *testing.T, s *Service, tenant coflow.Tenant) *pool {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(err)
	defer listener.Close()
	owner, err := net.Dial("tcp", listener.Addr().String())
	check(err)
	t.Cleanup(func() { owner.Close() })
	control, err := listener.AcceptTCP()
	check(err)
	t.Cleanup(func() { control.Close() })
	_, err = owner.Write([]byte("{}\n"))
	check(err)
	p := &pool{Service: s, control: control, orders: newOrderReader(control, func() {}), scout: newScout(), tenants: []coflow.Tenant{tenant}}
	for bytesWaiting(p.orders.raw) == 0 {
		time.Sleep(time.Millisecond)
	}
	return p
}

func TestOneTenantsSearchesAreBounded(t *testing.T) {
	s := &Service{searches: budget.NewPool(0, maxSearched), scouting: make(chan struct{}, maxScouting), limiter: connlimit.New(slog.New(slog.DiscardHandler))}
	isSearched := func(p *pool) bool {
		p.search()
		return p.scout.searched > 0
	}
	flooding, other := stalledPool(t, s, 1), stalledPool(t, s, 2)
	flood := s.searches.Claim(coflow.Tenant(1))
	flood.Set(maxSearched)
	if isSearched(flooding) {
		t.Error("seals have waited for a search beyond its tenant's bound")
	}
	if !isSearched(other) {
		t.Error("one tenant's flood has kept another's pool from being searched")
	}
	flood.Release()
	if !isSearched(flooding) || s.searches.Callers() > 0 {
		t.Error("a search has not been made up for, or has kept its room")
	}
}
