package sock

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/shufflefair/shufflefair/internal/net/bufchain"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func eachKind(t *testing.T, test func(t *testing.T, near, far *Conn)) {
	dir := must(os.MkdirTemp("", "sock")) // the test's own may be too long for a socket
	defer os.RemoveAll(dir)
	plain := func(c net.Conn) (*Conn, error) { return New(c.(Socket), nil) }
	through := func(c net.Conn) (*Conn, error) { return New(c.(Socket), c) }
	enter := func(c net.Conn) (*Conn, error) { return JoinLocal(c.(*net.UnixConn), time.Minute) }
	welcome := func(s *SharedPool) func(net.Conn) (*Conn, error) {
		return func(c net.Conn) (*Conn, error) { return AcceptLocal(c.(*net.UnixConn), s) }
	}
	for _, kind := range []struct {
		name, network, address string
		near, far              func(net.Conn) (*Conn, error)
	}{
		{"tcp", "tcp", "127.0.0.1:0", plain, plain},
		{"through", "tcp", "127.0.0.1:0", through, through},
		{"local", "unix", filepath.Join(dir, "s"), enter, welcome(nil)},
		{"shared", "unix", filepath.Join(dir, "s"), enter, welcome(new(SharedPool))},
	} {
		t.Run(kind.name, func(t *testing.T) {
			listener := must(net.Listen(kind.network, kind.address))
			defer listener.Close()
			dialed := must(net.Dial(kind.network, listener.Addr().String()))
			far := must(kind.far(must(listener.Accept())))
			near := must(kind.near(dialed))
			defer near.Close()
			defer far.Close()
			test(t, near, far)
		})
	}
	t.Run("pipe", func(t *testing.T) {
		near, far := Pipe()
		defer near.Close()
		test(t, near, far)
	})
}

func TestFramesOfManyWritersStayWholeAndInOrder(t *testing.T) {
	eachKind(t, func(t *testing.T, near, far *Conn) {
		const writers, frames = 4, 200
		var writing sync.WaitGroup
		for writer := range writers {
			writing.Go(func() {
				for i := range frames {
					var payload bufchain.Chain
					payload.AppendIn(near.Arena(), bytes.Repeat([]byte{byte(i)}, rand.N(1<<rand.N(20))))
					near.Queue(binary.BigEndian.AppendUint32([]byte{byte(writer)}, uint32(payload.Len())), &payload)
					near.Flush()
				}
			})
		}
		writing.Wait() // nothing has been read yet, so they must not block
		var next [writers]byte
		for range writers * frames {
			header := must(far.Next(5))
			writer := header[0]
			got := make([]byte, binary.BigEndian.Uint32(header[1:]))
			var payload bufchain.Chain
			if err := far.NextChain(&payload, len(got)); err != nil || bytes.Count(got[:payload.Take(got)], next[writer:writer+1]) != len(got) {
				t.Fatalf("frame %d of writer %d is wrong: %v", next[writer], writer, err)
			}
			next[writer]++
		}
		near.Finish()
		if _, err := far.Next(1); !errors.Is(err, io.EOF) {
			t.Errorf("the end was %v", err)
		}
	})
}

func TestCloseReleasesReaderAndWriter(t *testing.T) {
	eachKind(t, func(t *testing.T, near, _ *Conn) {
		near.Queue(make([]byte, 64<<20), nil)
		near.Flush()
		near.BeforeRead = func() { go near.Close() }
		if _, err := near.Next(1); err == nil {
			t.Error("a closed connection was read")
		}
		near.Wait()
		if queued, written := near.Queued(), near.Written(); written >= queued || near.Queue([]byte{1}, nil) != 0 {
			t.Errorf("%d bytes of %d count as written, or more are kept", written, queued)
		}
	})
}

func TestLastWordsSurviveAFailedWrite(t *testing.T) {
	eachKind(t, func(t *testing.T, near, far *Conn) {
		far.Queue([]byte("bye"), nil)
		far.Finish()
		near.Queue([]byte("too late"), nil)
		near.Flush()
		near.Wait()
		if got, err := near.Next(3); string(got) != "bye" {
			t.Errorf("got %q, %v", got, err)
		}
	})
}
