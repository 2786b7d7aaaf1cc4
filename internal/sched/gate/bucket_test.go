package gate

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

// The forecast is compared with the same windows, once that time has really come.
func TestRoomGrowsJustAsTheWindowsEmpty(t *testing.T) {
	const limit = 1000 * coflow.Mbps
	for seed := range uint64(100) {
		dice, w, now := rand.New(rand.NewPCG(seed, 0)), newWindows(), time.Second
		for range 300 {
			now += time.Duration(dice.Int64N(int64(time.Millisecond)))
			w.credit.addAt(now-time.Duration(dice.Int64N(int64(120*time.Millisecond))), coflow.Bytes(dice.IntN(100_000)))
			w.payload.addAt(now-time.Duration(dice.Int64N(int64(120*time.Millisecond))), coflow.Bytes(dice.IntN(100_000)))
		}
		held := coflow.Bytes(dice.IntN(500_000))
		room := w.room(now, held, limit)
		growth := w.growth(nil, now, now+90*time.Millisecond, held, limit)
		if len(growth) < int(90*time.Millisecond/lane.Tick) {
			t.Fatalf("the room grows for only %d ticks", len(growth))
		}
		for ticks, more := range growth {
			at := max(now, now.Truncate(lane.Tick)+coflow.Time(ticks)*lane.Tick)
			if want := w.room(at, held, limit); room+more != want {
				t.Fatalf("seed %d: after %d ticks there is room for %d bytes, and not %d", seed, ticks, want, room+more)
			}
		}
	}
}
