package budget

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestGreedyCallersLeaveRoomForTheNext(t *testing.T) {
	p := NewPool(1024, 8)
	var claims []*Claim
	for caller, want := range []int{512, 256, 128, 64, 32, 16, 8, 8, 8, 8} {
		c := new(p.Claim(caller))
		for c.Try(c.amount + 1) {
		}
		if got := p.Held(caller); got != want {
			t.Errorf("caller %d got %d, want %d", caller, got, want)
		}
		claims = append(claims, c)
	}
	for _, c := range claims {
		if !c.Try(1) {
			t.Error("a claim could not shrink")
		}
		c.Release()
	}
	if p.used != 0 || p.Callers() != 0 {
		t.Errorf("%d is left with %d callers", p.used, p.Callers())
	}
}

func TestAwaitEndsWithRoomOrWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPool(10, 0)
		first := p.Claim("a")
		second := p.Claim("a")
		first.Set(5)
		brief, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if second.Await(brief, 1) == nil {
			t.Error("a caller got more than half")
		}
		time.AfterFunc(time.Minute, first.Release)
		if err := second.Await(t.Context(), 5); err != nil {
			t.Error(err)
		}
	})
}
