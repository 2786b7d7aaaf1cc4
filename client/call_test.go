package client

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/shufflefair/shufflefair/internal/net/wire"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func TestCallsStayAtHomeThroughAFailover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &router{ctx: t.Context(), changed: make(chan struct{})}
		r.start.Do(func() {})
		members := map[string]*member{}
		for _, name := range []string{"a", "b", "c"} {
			members[name] = &member{address: name, cancelCalls: func() {}}
			r.members = append(r.members, members[name])
		}
		says := func(name, leader string, term uint64, leading bool) func() {
			return func() {
				r.updateView(members[name], nil, &apiv1.Leadership{Member: name, Leader: leader, Term: term, Leading: leading}, nil)
			}
		}
		goes := func(name string) func() { return func() { r.updateView(members[name], nil, nil, errors.New("gone")) } }
		for i, step := range []struct {
			happens func()
			to      string // empty for nowhere
		}{
			{says("b", "a", 1, false), "b"},
			{says("a", "a", 1, true), "a"},
			{goes("a"), ""},
			{func() { time.Sleep(failoverNotice) }, "b"}, // only the way to it has broken
			{says("b", "", 1, false), ""},
			{says("c", "", 1, false), ""},
			{says("b", "c", 2, false), ""},
			{says("c", "c", 2, false), ""},
			{says("c", "c", 2, true), "c"},
			{says("b", "a", 3, false), "b"},
		} {
			step.happens()
			to, err := r.pick(i)
			if to.hold != nil {
				to.address = ""
			}
			if err != nil || to.address != step.to {
				t.Errorf("after step %d calls go to %q, and not %q: %v", i, to.address, step.to, err)
			}
		}
	})
}

func FuzzErrorIn(f *testing.F) {
	f.Add([]byte(`{"code":"resource_exhausted","message":"full","details":[{"type":"shufflefair.v1.Refusal","value":"CgF4"}]}`))
	f.Add([]byte(`{"code":"code_0"}`))
	f.Add([]byte(`bad gateway`))
	f.Fuzz(func(t *testing.T, body []byte) {
		if err := decodeError(&wire.Call{Status: 500, Body: body}); publicError(err) == nil || connect.CodeOf(err) == 0 {
			t.Errorf("%q gave %v", body, err)
		}
	})
}
