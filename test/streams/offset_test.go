package streams_test

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// localFrame is one message to an agent, about flow 0 on stream 1.
func localFrame(op wire.Op, offset uint64, ticket, peer string, payload []byte) []byte {
	var chain bufchain.Chain
	chain.Append(payload)
	m := wire.Local{Op: op, Stream: 1, Offset: coflow.Bytes(offset), Ticket: ticket, Peer: peer}
	return append(m.AppendFrame(nil, &chain), payload...)
}

// Bob opens one flow at an offset of his choice, writes two bytes, and then does nothing. Ann's flows between the same
// two hosts must not notice.
func TestOneTenantsOffsetDoesNotStopAnothersFlows(t *testing.T) {
	for name, offset := range map[string]uint64{"control": 1 << 59, "the last offset": 1<<60 - 1} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			ann, bob, from, to := s.register("ann"), s.register("bob"), s.on(0), s.on(1)
			var received atomic.Int64
			w, r := s.send(from, ann.Ticket, 0, nil), s.receive(to, ann.Ticket, 0)
			written := start(func() (err error) {
				for p := make([]byte, 64<<10); err == nil; time.Sleep(10 * time.Millisecond) {
					_, err = w.Write(p)
				}
				return err
			})
			read := start(func() error {
				for p := make([]byte, 64<<10); ; {
					n, err := r.Read(p)
					received.Add(int64(n))
					if err != nil {
						return err
					}
				}
			})
			defer func() { w.Abort("the test is over"); <-written; <-read }()
			settle()

			conn, err := net.Dial("unix", s.Socket(0))
			s.check(err)
			defer conn.Close()
			go func() { _, _ = io.Copy(io.Discard, conn) }()
			_, err = conn.Write(append(localFrame(wire.OpSend, offset, bob.Ticket, "h1", nil), localFrame(wire.OpData, offset, "", "", []byte("hi"))...))
			s.check(err)

			var longest time.Duration
			began, before := time.Now(), received.Load()
			for last, movedAt := before, began; time.Since(began) < 15*time.Second; time.Sleep(10 * time.Millisecond) {
				if now := received.Load(); now > last {
					last, movedAt = now, time.Now()
				}
				longest = max(longest, time.Since(movedAt))
			}
			t.Logf("in 15 s ann's open flow moved %d bytes, and its longest stall was %v", received.Load()-before, longest.Round(time.Millisecond))
			if longest > time.Second {
				t.Error("ann's open flow stalled for over a second")
			}
			ended, err := within(5*time.Second, start(func() error {
				w, err := from.Send(s.ctx, ann.Ticket, client.Flow{ID: 1}, "h1")
				if err != nil {
					return err
				}
				read := drain(s.receive(to, ann.Ticket, 1))
				_, err = w.Write([]byte("hello"))
				return errors.Join(err, w.Close(), <-read)
			}))
			if !ended || err != nil {
				t.Errorf("ann's new flow of 5 bytes: ended within 5 s: %v, error: %v", ended, err)
			}
		})
	}
}
