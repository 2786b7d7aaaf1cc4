package consensus

import (
	"testing"
	"time"
)

func TestHorizonFrom(t *testing.T) {
	five := []Member{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}, {Name: "self"}}
	status := func(name, role string, term uint64, caughtUp bool) Answer {
		return Answer{Status: Status{Member: Member{Name: name}, Role: role, Term: term, Last: Position{term, 10 - term}, Members: five, CaughtUp: caughtUp}}
	}
	leader := status("a", Leader, 4, true)
	b := status("b", Follower, 4, true)
	c := status("c", Follower, 3, true)
	growing := leader
	growing.Latest.Voters = append([]Member{{Name: "e"}, {Name: "f"}}, five...)
	for name, test := range map[string]struct {
		heard  []Answer
		uptime time.Duration
		enough bool
	}{
		"three sure members with the leader":     {[]Answer{leader, b, c}, time.Minute, true},
		"while a forgotten vote may still count": {[]Answer{leader, b, c}, VoteWindow, false},
		"only two":                               {[]Answer{leader, b}, time.Minute, false},
		"the leader is silent":                   {[]Answer{b, c, status("d", Follower, 4, true)}, time.Minute, false},
		"the leader is of an old term":           {[]Answer{status("a", Leader, 3, true), b, c}, time.Minute, false},
		"one of three may have forgotten too":    {[]Answer{leader, b, status("c", Follower, 3, false)}, time.Minute, false},
		"a stranger does not count":              {[]Answer{leader, b, status("x", Follower, 3, true)}, time.Minute, false},
		"the next roster may be in force":        {[]Answer{growing, b, c}, time.Minute, false},
		"everyone, however unsure": {[]Answer{status("a", Follower, 4, false), status("b", Follower, 2, false),
			status("c", Follower, 2, false), status("d", Follower, 1, false)}, 0, true},
	} {
		for i := range test.heard {
			test.heard[i].Asked = test.uptime
		}
		h, err := horizonFrom(status("self", Follower, 1, false), test.heard, 0)
		if (err == nil) != test.enough || h != (horizon{4, Position{4, 6}}) {
			t.Errorf("%s: got %+v, %v", name, h, err)
		}
	}
}
