package policy

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

const mb, gb = coflow.MB, coflow.GB

func TestWhereCoflowsQueue(t *testing.T) {
	for _, c := range []struct {
		name  string
		edit  func(*coflow.Settings)
		shape Shape
		queue uint8
	}{
		{"the smallest shuffle never leaves the top", nil, Shape{Ports: 2, Moving: 1, Busiest: 10 * mb}, 0},
		{"thresholds double", nil, Shape{Ports: 2, Moving: 1, Busiest: 80 * mb}, 3},
		{"1,500 ports fall within a megabyte each", nil, Shape{Ports: 1500, Moving: 1500, Busiest: mb}, 1},
		{"a giant is in the last queue", nil, Shape{Ports: 1500, Moving: 1500, Busiest: 640 * gb}, MaxQueues - 1},
		{"a mesh under way", nil, Shape{Ports: 16, Moving: 64, Total: 8 * gb, Busiest: gb, Largest: 125 * mb}, 8},
		{"padding it with tiny flows buys at most a queue", nil,
			Shape{Ports: 16, Moving: 64, Finished: 100_000, Total: 8 * gb, Busiest: gb, Largest: 125 * mb}, 7},
		{"its last straggler is promoted", nil, Shape{Ports: 2, Moving: 1, Finished: 63, Total: 8 * gb, Busiest: gb, Largest: 125 * mb}, 4},
		{"an endless chain of flows still falls", nil, Shape{Ports: 2, Moving: 1, Finished: 64e6, Total: 64e6 * mb, Busiest: 64e6 * mb, Largest: mb}, MaxQueues - 1},
		{"buffered bytes count as sent", nil, Shape{Ports: 2, Moving: 1, Busiest: mb, Demand: 80 * mb}, 3},
		{"history leaves the top queues alone", nil, Shape{Ports: 2, Moving: 1, Busiest: 300 * mb, Expected: 100 * gb}, 4},
		{"below them it demotes by two queues at most", nil, Shape{Ports: 2, Moving: 1, Busiest: 320 * mb, Expected: 100 * gb}, 7},
		{"and no further than it expects", nil, Shape{Ports: 2, Moving: 1, Busiest: 320 * mb, Expected: 700 * mb}, 6},
		{"it never promotes", nil, Shape{Ports: 2, Moving: 1, Busiest: 320 * mb, Expected: mb}, 5},
		{"scale divides the thresholds", func(s *coflow.Settings) { s.Scale = 250 }, Shape{Ports: 2, Busiest: 80 * mb / 250}, 3},
		{"Aalo counts all bytes, by tens", func(s *coflow.Settings) { s.Policy = coflow.Aalo }, Shape{Ports: 99, Total: gb, Busiest: mb}, 3},
		{"fair has one queue", func(s *coflow.Settings) { s.Policy = coflow.Fair }, Shape{Ports: 2, Busiest: 100 * gb}, 0},
	} {
		settings := coflow.DefaultSettings()
		if c.edit != nil {
			c.edit(&settings)
		}
		if r := New(settings); r.Queue(r.Score(c.shape)) != c.queue {
			t.Errorf("%s: queue %d, want %d", c.name, r.Queue(r.Score(c.shape)), c.queue)
		}
	}
}

func TestEveryPolicyIsDefined(t *testing.T) {
	for s := coflow.DefaultSettings(); s.Validate() == nil; s.Policy++ {
		if d := definitions[s.Policy]; d.rank == nil || d.queues < 1 || d.queues > MaxQueues {
			t.Errorf("policy %v needs an entry in definitions, with a rank function and 1 to %d queues", s.Policy, MaxQueues)
		}
	}
}

func TestTheOrder(t *testing.T) {
	key := func(id coflow.ID) coflow.FlowKey { return coflow.FlowKey{Coflow: id} }
	tunnel := coflow.FlowKey{Coflow: 3, Flow: coflow.FirstTunnelFlow + 1}
	order := []FlowState{
		{Key: key(9), Queue: 14, RanksAs: 14, Probed: true},
		{Key: key(9), Queue: 14, RanksAs: 14, Reserved: true, Overdue: true},
		{Key: key(7)},
		{Key: key(8)}, // younger
		{Key: key(1), Queue: 4, RanksAs: 4},
		{Key: key(9), Queue: 14, RanksAs: 14, Reserved: true, VirtualClock: 1},
		{Key: key(2), Queue: 6, RanksAs: 6, Reserved: true, VirtualClock: 2},
		{Key: key(2), Queue: 6, RanksAs: 6, Reserved: true, Yields: true},
		{Key: tunnel, Queue: 9, RanksAs: 9, Passed: preamble - 1, Served: 9},
		{Key: tunnel, Queue: 9, RanksAs: 9, Passed: preamble, Served: 1},
		{Key: key(3), Queue: 9, RanksAs: 9, Served: 2},
		{Key: key(3), Queue: 9, RanksAs: 9, Served: 3}, // it has had a turn since
		{Key: key(5), Queue: 13, RanksAs: 13, Planned: true},
		{Key: key(4), Queue: 10, RanksAs: 10},
		{Key: key(4), Queue: 14, RanksAs: 14},
		{Key: key(coflow.StandingTicket(1, 1).Coflow), Queue: 14, RanksAs: 14},
		{Key: key(1), RanksAs: 15}, // its tenant floods
	}
	r := New(coflow.DefaultSettings())
	for i := range order[1:] {
		a := r.Rank(&order[i])
		b := r.Rank(&order[i+1])
		if a.Level > b.Level || a.Level == b.Level && !a.Before(b) {
			t.Errorf("%+v should go before %+v", order[i], order[i+1])
		}
	}
}

func TestStrictAaloServesEachQueueBeforeTheNext(t *testing.T) {
	s := coflow.DefaultSettings()
	s.Policy = coflow.AaloStrict
	r := New(s)
	if got := r.Queue(r.Score(Shape{Ports: 99, Total: coflow.GB, Busiest: coflow.MB})); got != 3 {
		t.Errorf("a gigabyte in all is in queue %d, want 3", got)
	}
	for queue := range r.Lowest() {
		young := r.Rank(&FlowState{Key: coflow.FlowKey{Coflow: 1 << 40}, Queue: queue})
		old := r.Rank(&FlowState{Key: coflow.FlowKey{Coflow: 1}, Queue: queue + 1, Reserved: true, Probed: true})
		if young.Level > old.Level || young.Level == old.Level && !young.Before(old) {
			t.Errorf("queue %d does not go before the next", queue)
		}
	}
}
