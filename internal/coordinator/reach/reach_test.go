package reach

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

const hosts = 100

// play runs three members for a minute, the first leading, and returns the hand-overs. A host beats towards each
// member, and reports to the leader five times as often, whenever its way is open.
func play(open func(now coflow.Time, host, member int) bool) (leaders []int, times []coflow.Time) {
	const tick = KeepAlive / hosts
	var heardAt [3][hosts]coflow.Time
	leader := 0
	judge := Tracker{}
	for step := range int(time.Minute / tick) {
		now := time.Duration(step) * tick
		var counts []Count
		for member := range heardAt {
			count := Count{Member: fmt.Sprint(member)}
			for host := range hosts {
				speaks := (step+host)%hosts == 0 || member == leader && (step+host)%(hosts/5) == 0
				if speaks && open(now, host, member) {
					heardAt[member][host] = now
				}
				if now-heardAt[member][host] < Window {
					count.Hosts++
				}
			}
			counts = append(counts, count)
		}
		if now%Period != 0 {
			continue
		}
		successor := judge.Successor(now, counts[leader].Hosts, slices.Concat(counts[:leader], counts[leader+1:]))
		if successor != "" {
			leader = slices.IndexFunc(counts, func(c Count) bool { return c.Member == successor })
			judge = Tracker{}
			leaders = append(leaders, leader)
			times = append(times, now)
		}
	}
	return leaders, times
}

func TestALeaderHandsOverOnlyToAMemberThatHearsMore(t *testing.T) {
	const from, until = 10 * time.Second, 40 * time.Second
	for name, c := range map[string]struct {
		cut  func(now coflow.Time, host, member int) bool
		want []int
	}{
		"the leader is cut from all agents": {func(_ coflow.Time, _, m int) bool { return m == 0 }, []int{1}},
		"so is one follower":                {func(_ coflow.Time, _, m int) bool { return m <= 1 }, []int{2}},
		"the leader is cut from a fifth":    {func(_ coflow.Time, h, m int) bool { return m == 0 && h < 20 }, []int{1}},
		"the leader is cut from a few":      {func(_ coflow.Time, h, m int) bool { return m == 0 && h < 5 }, nil},
		"a follower is cut from all":        {func(_ coflow.Time, _, m int) bool { return m == 1 }, nil},
		"each member misses another third":  {func(_ coflow.Time, h, m int) bool { return h%3 == m }, nil},
		"all agents are gone":               {func(coflow.Time, int, int) bool { return true }, nil},
		"they find the leader a second late": {func(now coflow.Time, _, m int) bool {
			return m == 0 || now < until-time.Second
		}, nil},
		"the leader is cut for moments": {func(now coflow.Time, _, m int) bool {
			return m == 0 && now%(3*time.Second) < 2*time.Second
		}, nil},
	} {
		leaders, times := play(func(now coflow.Time, host, member int) bool {
			return now < from || now >= until || !c.cut(now, host, member)
		})
		if !slices.Equal(leaders, c.want) || len(times) > 0 && times[0] > from+4*time.Second {
			t.Errorf("%s: hand-overs to %v at %v, want %v within 4 s of %v", name, leaders, times, c.want, from)
		}
	}
}

func TestSlowRoundsDoNotAddUp(t *testing.T) {
	const roundTakes = 200 * time.Millisecond
	var judge Tracker
	var now coflow.Time
	for judge.Successor(now, 0, []Count{{"other", hosts}}) == "" {
		now = judge.Due(now) + roundTakes
	}
	if now < minAheadFor || now > minAheadFor+roundTakes {
		t.Errorf("the leader hands over after %v", now)
	}
}
