package stream

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func TestWriterThatLosesItsWindowLeavesSharedMemoryUntilItHasOneAgain(t *testing.T) {
	a, s := newScript(t)
	w := must(s.Send(t.Context(), Flow{}, "there", ""))
	sent := make([]byte, headStart)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	must(w.Write(sent)) // before the agent has said anything
	a.hear(wire.OpSend)
	a.hear(wire.OpData)
	a.say(wire.Local{Op: wire.OpRewind, Stream: 1, Limit: 1}, "")
	a.hear(wire.OpData)
	for vacating := true; vacating; time.Sleep(time.Millisecond) {
		w.mu.Lock()
		vacating = w.vacating
		if !vacating && w.bytes.InArena() {
			t.Error("its bytes are still in shared memory")
		}
		w.mu.Unlock()
	}

	a.say(wire.Local{Op: wire.OpRewind, Stream: 1, Limit: headStart}, "")
	got := make([]byte, headStart)
	for n := 0; n < len(got); {
		var payload bufchain.Chain
		if err := new(wire.Local).ReadFrame(a.conn, &payload); err != nil {
			t.Fatal(err)
		}
		n += payload.Take(got[n:])
	}
	if queued := w.conn.Queued(); queued > headStart/4 || !bytes.Equal(got, sent) {
		t.Errorf("%d bytes came from outside shared memory; they were right: %v", queued, bytes.Equal(got, sent))
	}
}
