package streams_test

import (
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
)

// Three flows wait for a listener that is busy. Whatever happens meanwhile, it must get each of them once, and whole.
func TestAListenerGetsEachFlowOnce(t *testing.T) {
	for name, meanwhile := range map[string]func(s site, ticket string) (after func()){
		"control":                    func(site, string) func() { return settle },
		"a link breaks":              func(s site, _ string) func() { s.inject(fault.BreakLinks, 0)(); settle(); return settle },
		"the sending agent restarts": func(s site, _ string) func() { s.inject(fault.KillAgent, 0)(); settle(); return settle },
		"the receiving agent restarts": func(s site, _ string) func() {
			restart := s.inject(fault.KillAgent, 1)
			time.Sleep(200 * time.Millisecond)
			return func() { time.Sleep(500 * time.Millisecond); restart() }
		},
		// An agent closes a link that has carried 32 MB in large frames once it has been idle for 10 s.
		"no fault, but another tenant's large flow": func(s site, _ string) func() {
			ticket := s.register("bob").Ticket
			read := drain(s.receive(s.on(1), ticket, 0))
			s.check(errors.Join(s.send(s.on(0), ticket, 0, make([]byte, 100<<20)).Close(), <-read))
			time.Sleep(13 * time.Second)
			return settle
		},
	} {
		t.Run(name, func(t *testing.T) {
			const flows = 3
			s := newSite(t, func(o *cluster.Options) { o.Capacity = 25_000 * coflow.Mbps })
			ticket, from := s.register("ann").Ticket, s.on(0)
			l, err := s.on(1).Listen(s.ctx, ticket)
			s.check(err)
			for id := range uint64(flows) {
				start(s.send(from, ticket, id, []byte("hello")).Close)
			}
			settle()
			after := meanwhile(s, ticket)

			var accepted sync.WaitGroup
			var mu sync.Mutex
			times := map[client.Flow]int{}
			accepted.Go(func() {
				for r, err := l.Accept(); err == nil; r, err = l.Accept() {
					accepted.Go(func() {
						got, err := io.ReadAll(r)
						if err != nil || string(got) != "hello" {
							t.Errorf("an accepted reader of flow %d got %q and: %v", r.Flow().ID, got, err)
						}
						mu.Lock()
						defer mu.Unlock()
						times[r.Flow()]++
					})
				}
			})
			after()
			time.Sleep(3 * time.Second)
			l.Close()
			accepted.Wait()
			for id := range uint64(flows) {
				if n := times[client.Flow{ID: id}]; n != 1 {
					t.Errorf("flow %d was accepted %d times", id, n)
				}
			}
		})
	}
}

// A slowReturn is a way to an agent. It can keep its client from a restarted agent for a moment, as a pause of the client would.
type slowReturn struct {
	path string
	held sync.Mutex
}

func (s site) slowReturn(host int) *slowReturn {
	dir, err := os.MkdirTemp("", "way")
	s.check(err)
	way := &slowReturn{path: filepath.Join(dir, "s")}
	l, err := net.Listen("unix", way.path)
	s.check(err)
	s.Cleanup(func() { l.Close(); os.RemoveAll(dir) })
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			if !way.held.TryLock() {
				near.Close()
				continue
			}
			way.held.Unlock()
			far, err := net.Dial("unix", s.Socket(host))
			if err != nil {
				near.Close()
				continue
			}
			go func() { _, _ = io.Copy(far, near); far.Close() }()
			go func() { _, _ = io.Copy(near, far); near.Close() }()
		}
	}()
	return way
}

// One task receives flow 0 by name, and another task on that host listens for the rest. The agent restarts, and the first
// task is back after one second, of the five that it is allowed.
func TestAListenerIsNotGivenAFlowThatHasAReader(t *testing.T) {
	for _, name := range []string{"control: no listener", "half read", "read to its end"} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			ticket, way := s.register("ann").Ticket, s.slowReturn(1)
			r := s.receive(s.task(way.path), ticket, 0)
			w := s.send(s.on(0), ticket, 0, []byte("pay 100"))
			_, err := io.ReadFull(r, make([]byte, 7))
			s.check(err)
			var closed <-chan error
			if name == "read to its end" {
				closed = start(w.Close)
			}
			stolen := make(chan string, 1)
			if name != "control: no listener" {
				l, err := s.on(1).Listen(s.ctx, ticket)
				s.check(err)
				go func() {
					if r, err := l.Accept(); err == nil {
						if got, err := io.ReadAll(r); err == nil {
							stolen <- string(got)
						}
					}
				}()
			}
			settle()

			way.held.Lock()
			restart := s.inject(fault.KillAgent, 1)
			read := drain(r)
			restart()
			time.Sleep(time.Second)
			if closed == nil {
				closed = start(w.Close)
			}
			way.held.Unlock()

			_, readErr := within(10*time.Second, read)
			_, closeErr := within(10*time.Second, closed)
			t.Logf("the reader ended with %v, and the writer with %v", readErr, closeErr)
			if readErr != nil || closeErr != nil {
				t.Error("a restart of the agent failed the flow")
			}
			select {
			case got := <-stolen:
				t.Errorf("the listener was given the flow too, and read %q to a clean end", got)
			case <-time.After(time.Second):
			}
		})
	}
}

// A task that waits in Accept must learn that its job has been cancelled.
func TestAListenerHearsThatItsCoflowWasCancelled(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"control: a flow came first", "no flow came", "a flow came, but the listener only after the end"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t)
			c, to := s.register("ann"), s.on(1)
			listen := func() <-chan error {
				l, err := to.Listen(s.ctx, c.Ticket)
				s.check(err)
				return start(func() error {
					_, err := l.Accept()
					return err
				})
			}
			if name != "no flow came" {
				read := drain(s.receive(to, c.Ticket, 0))
				s.check(errors.Join(s.send(s.on(0), c.Ticket, 0, []byte("hello")).Close(), <-read))
			}
			var accepted <-chan error
			if name != "a flow came, but the listener only after the end" {
				accepted = listen()
			}
			settle()
			_, err := s.Client("ann", 0).Cancel(s.ctx, c.ID, "the job was killed")
			s.check(err)
			settle()
			if accepted == nil {
				accepted = listen()
			}
			s.mustFail("listener", accepted)
		})
	}
}
