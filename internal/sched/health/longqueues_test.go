package health

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
)

func TestWhoIsBehindALongQueue(t *testing.T) {
	for _, test := range []struct {
		name  string
		peer  Peer
		lasts time.Duration
		want  bool
	}{
		{"it stands one way", Peer{queued: 40 * ms}, 100 * ms, true},
		{"it is short", Peer{queued: 10 * ms}, 100 * ms, false},
		{"one hiccup", Peer{queued: 200 * ms}, 100 * ms, false},
		{"a slow host delays both ways", Peer{queued: 40 * ms, back: wayBack{queued: 40 * ms}}, 100 * ms, false},
		{"its queue has never been empty", Peer{queued: 40 * ms, RTT: RTT{least: 40 * ms}}, 100 * ms, false},
		{"a new agent takes its peer's word", Peer{queued: 40 * ms, back: wayBack{queued: 40 * ms}, flags: wire.Congested}, 100 * ms, true},
		{"the peer lacks processor", Peer{queued: 40 * ms, flags: wire.Noisy}, 100 * ms, false},
		{"outside traffic fills a link", Peer{queued: 40 * ms, Shared: true}, 100 * ms, false},
		{"the uplink is declared", Peer{queued: 40 * ms, place: OutsideRack}, 100 * ms, false},
	} {
		var q LongQueues
		now := time.Second
		for ; now < time.Second+test.lasts; now += ms {
			test.peer.back.heardAt = now
			q.Hear(now, &test.peer, 0, new(Pauses), new(Uplinks))
		}
		if got := test.peer.IsBehindLongQueue(now); got != test.want || test.peer.IsBehindLongQueue(now+gate.EstimateMemory) {
			t.Errorf("%s: the verdict is %t, and must be %t for a while", test.name, got, test.want)
		}
	}
}
