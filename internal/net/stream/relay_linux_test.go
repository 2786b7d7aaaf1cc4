package stream

import (
	"io"
	"math"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/budget"
	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func TestARelayPassesALongWriteOnThoughNothingFollowsIt(t *testing.T) {
	for _, size := range []coflow.Bytes{longWrite, 3*bufchain.MaxPiece + 1} {
		a, s := newScript(t)
		s.Bound(budget.NewPool(1<<30, 0))
		program, input, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		must(unix.FcntlInt(input.Fd(), unix.F_SETPIPE_SZ, MaxRelayBatch))
		must(input.Write(make([]byte, size)))
		w := must(s.Send(t.Context(), Flow{}, "there", ""))
		ended := make(chan error)
		go func() {
			_, readErr, _ := w.RelayUpTo(program, math.MaxUint64)
			ended <- readErr
		}()
		a.say(wire.Local{Op: wire.OpWant, Stream: a.hear(wire.OpSend).Stream, Limit: 2 * MaxRelayBatch}, "")
		var heard bufchain.Chain
		for m := new(wire.Local); m.Offset+coflow.Bytes(heard.Len()) < size; {
			heard.Reset()
			if err := m.ReadFrame(a.conn, &heard); err != nil {
				t.Fatal(err)
			}
		}
		heard.Reset()
		input.Close()
		if err := <-ended; err != io.EOF {
			t.Errorf("the relay of %d bytes ended with %v", size, err)
		}
		program.Close()
	}
}
