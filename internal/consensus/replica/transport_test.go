package replica

import (
	"bytes"
	"encoding/gob"
	"errors"
	"net"
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/consensus"
)

// A oneWriteConn keeps its first write, and fails it.
type oneWriteConn struct {
	net.Conn
	written bytes.Buffer
}

func (c *oneWriteConn) Write(b []byte) (int, error) {
	c.written.Write(b)
	return 0, errors.New("that is enough")
}

// C115. A link that encoded a large copy first ran into its own time-out, at each try.
func TestALinkSaysHelloBeforeItEncodesAMessage(t *testing.T) {
	l := &link{cfg: &Config{Cluster: "test", Name: "c0"}, to: Member{Name: "c1"}}
	conn := new(oneWriteConn)
	_ = l.stream(t.Context(), conn, &consensus.Message{Copy: new(consensus.Copy)})
	if err := gob.NewDecoder(&conn.written).Decode(new(hello)); err != nil || conn.written.Len() > 0 {
		t.Errorf("the first write has %d bytes beyond the hello: %v", conn.written.Len(), err)
	}
}

// D161
func TestALinkWaitsLongerForTheReaderOfALargeMessage(t *testing.T) {
	for size, patient := range map[int]bool{100: false, 10 * slowestDecoding: true} {
		message := make([]byte, size)
		gaveUp := make(chan struct{})
		conn := newWatchedConn(discardingConn{}, sync.OnceFunc(func() { close(gaveUp) }))
		conn.deadline.Stop()
		_, _ = conn.Write(message)
		conn.acknowledge(1)
		wait := time.Minute
		if patient {
			wait = 2 * callTimeout
		}
		select {
		case <-gaveUp:
			if patient {
				t.Errorf("it gave up on %d bytes within %v", size, wait)
			}
		case <-time.After(wait):
			if !patient {
				t.Errorf("it never gave up on %d bytes", size)
			}
		}
		conn.deadline.Stop()
	}
}

// T272
func TestALargeCopyIsSentWithoutBeingCopied(t *testing.T) {
	state, data := bytes.Repeat([]byte("s"), 1<<20), bytes.Repeat([]byte("e"), 1<<20)
	sent := consensus.Message{Copy: &consensus.Copy{
		Snapshot: &consensus.Snapshot{State: state}, Entries: []consensus.Entry{{Data: data}, {Position: consensus.Position{Index: 2}}}, Term: 3,
	}}
	stream := &addressRecorder{ends: map[*byte]bool{}}
	e := newEncoder(stream)
	if err := errors.Join(e.encode(&sent), e.Flush()); err != nil {
		t.Fatal(err)
	}
	if !stream.ends[&state[len(state)-1]] || !stream.ends[&data[len(data)-1]] {
		t.Error("a payload went through a buffer")
	}
	if got, err := newDecoder(stream).decode(); err != nil || !reflect.DeepEqual(got, sent) || len(sent.Copy.Snapshot.State) != len(state) {
		t.Errorf("the copy has changed on its way: %v", err)
	}
}

// An addressRecorder notes the address of the last byte of each write.
type addressRecorder struct {
	bytes.Buffer
	ends map[*byte]bool
}

func (r *addressRecorder) Write(p []byte) (int, error) {
	r.ends[&p[len(p)-1]] = true
	return r.Buffer.Write(p)
}

type discardingConn struct{ net.Conn }

func (discardingConn) Write(b []byte) (int, error) { return len(b), nil }

func TestALinkHoldsOneCopyAtATime(t *testing.T) {
	l := &link{queue: make(chan *consensus.Message, maxQueued)}
	for range 2 {
		for range 3 {
			l.enqueue(&consensus.Message{Copy: new(consensus.Copy)})
		}
		if len(l.queue) != 1 {
			t.Fatalf("%d copies are queued", len(l.queue))
		}
		l.finish(<-l.queue)
	}
}
