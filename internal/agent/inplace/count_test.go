package inplace_test

import (
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// The absent agent must count the floor's bytes just once when it is back.
func TestTheFloorNeverInflatesTheCount(t *testing.T) {
	testenv.Long(t)
	movesLittle(t)
	const size = 800 * coflow.KB
	for _, kind := range []fault.Kind{fault.PauseAgent, fault.KillAgent} {
		for host := range 2 {
			t.Run(fmt.Sprint(kind, " ", host), func(t *testing.T) {
				b := newTestbed(t, cluster.Options{Hosts: 2})
				cf := b.register()
				p := b.claim(b.connect(0, 1), cf)
				b.transfer(p.client, p.server, size)
				mend := b.inject(kind, host)
				go func() {
					io.CopyN(p.client, noise(), int64(size))
					p.client.CloseWrite()
				}()
				p.server.SetReadDeadline(time.Now().Add(2500 * time.Millisecond))
				early, _ := io.Copy(io.Discard, p.server)
				mend()
				p.server.SetReadDeadline(time.Now().Add(time.Minute))
				if got := early + must(io.Copy(io.Discard, p.server)); got != int64(size) {
					t.Fatalf("%d of %d bytes arrived", got, size)
				}
				b.check(b.AwaitLeases(b.ctx))
				time.Sleep(time.Second) // The agent grants what it was asked for before it left.
				p.close()
				got := b.complete(cf)
				t.Logf("it counts %d bytes", got)
				if got != 2*size {
					t.Errorf("the coflow counts %d bytes, and %d were written and read", got, 2*size)
				}
			})
		}
	}
}

// bothWays runs a test for an upload and for a download. The sender is the host of the socket from.
func bothWays(t *testing.T, test func(b *testbed, cf client.Coflow, from, to *net.TCPConn, sender int)) {
	movesLittle(t)
	for sender, name := range []string{"upload", "download"} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, cluster.Options{Hosts: 2})
			cf := b.register()
			p := b.claim(b.connect(0, 1), cf)
			ends := [2]*net.TCPConn{p.client, p.server}
			test(b, cf, ends[sender], ends[1-sender], sender)
		})
	}
}

func (b *testbed) awaitCount(cf client.Coflow, want coflow.Bytes) {
	b.Helper()
	b.eventually(fmt.Sprintf("the coflow counts just %d bytes", want), func() bool { return must(b.job.Get(b.ctx, cf.ID)).Service == int64(want) })
}

// XE3. The sender's agent is gone for good, as when its host is lost, before it has said that the last bytes were sent.
func TestAReceiverCountsWhatItsSenderHadWritten(t *testing.T) {
	bothWays(t, func(b *testbed, cf client.Coflow, from, to *net.TCPConn, sender int) {
		b.check(to.SetReadBuffer(64 << 10))
		b.check(from.SetWriteBuffer(200 << 10))
		from.SetWriteDeadline(time.Now().Add(time.Second))
		written, _ := from.Write(make([]byte, 10*coflow.MB))
		first := must(io.ReadFull(to, make([]byte, written/4)))
		time.Sleep(time.Second) // No event shows that the receiver has heard of those.
		b.inject(fault.KillAgent, sender)
		must(io.ReadFull(to, make([]byte, written-first)))
		counted := int64(0)
		for until := time.Now().Add(20 * time.Second); counted < int64(written) && time.Now().Before(until); time.Sleep(50 * time.Millisecond) {
			counted = must(b.job.Get(b.ctx, cf.ID)).Service
		}
		if counted != int64(written) {
			b.Errorf("the coflow counts %d bytes, and %d have been read", counted, written)
		}
	})
}

// XE3. The sender's agent has said nothing of these bytes. The last few pass by a standing grant, and need no ask.
func TestAReceiverCountsWhatIsWrittenAfterItsSendersLastMessage(t *testing.T) {
	const bulk, last = 200 * coflow.KB, 100
	bothWays(t, func(b *testbed, cf client.Coflow, from, to *net.TCPConn, sender int) {
		b.transfer(from, to, bulk)
		b.inject(fault.KillAgent, sender)
		b.transfer(from, to, bulk)
		b.transfer(from, to, last)
		b.awaitCount(cf, 2*bulk+last)
	})
}

// One coflow at a time has the port, and the others move little but their probes.
func TestAStarvedConnectionsCountKeepsUp(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	var coflows []client.Coflow
	delivered := make([]atomic.Int64, 40)
	for i := range delivered {
		coflows = append(coflows, b.register())
		p := b.claim(b.connect(0, 1), coflows[i])
		go io.Copy(p.client, noise())
		go verify(p.server, &delivered[i])
	}
	time.Sleep(2 * time.Second)
	before := make([]int64, len(delivered))
	for i := range delivered {
		before[i] = delivered[i].Load()
	}
	time.Sleep(time.Second)
	for i, cf := range coflows {
		if counted := must(b.job.Get(b.ctx, cf.ID)).Service; counted < before[i] {
			t.Errorf("the count of coflow %d lacks %d bytes that had arrived a second earlier", cf.ID, before[i]-counted)
		}
	}
}

// The living agent counts none of the bytes that move at the floor.
func TestACoflowThatMovesAtTheFloorIsNotAbandoned(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const idle = 8 * time.Second
	for host := range 2 {
		t.Run(fmt.Sprint(host), func(t *testing.T) {
			b := newTestbed(t, cluster.Options{Hosts: 2})
			cf := must(b.job.Register(b.ctx, client.Registration{Entrances: []string{"h0"}, IdleTimeout: idle}))
			p := b.claim(b.connect(0, 1), cf)
			b.transfer(p.client, p.server, coflow.MB)
			b.inject(fault.KillAgent, host)
			go io.Copy(p.client, noise())
			go io.Copy(io.Discard, p.server)
			time.Sleep(2 * idle)
			must(b.Admin.Admin().RemoveHost(b.ctx, &apiv1.RemoveHostRequest{Name: cluster.HostName(host)})) // Its silence would put the time-out off.
			time.Sleep(idle / 2)
			b.expectActive(cf)
			p.client.SetWriteDeadline(time.Now())
			ended, err := b.job.Wait(b.ctx, cf.ID)
			if ended.State != client.Failed {
				t.Errorf("its writer has stopped, and the coflow is %v: %v", ended.State, err)
			}
			p.close()
		})
	}
}

// The floor sends bytes for which their senders have already asked, and older coflows leave those no turn afterwards.
func TestTheCountOfAStarvedCoflowKeepsUpAfterTheFloor(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 3})
	for range 40 {
		hog := b.claim(b.connect(0, 2), b.register())
		flood(hog.client, hog.server)
	}
	const size = 60 * coflow.KB
	var coflows []client.Coflow
	var pairs []pair
	for i := range 8 {
		coflows = append(coflows, b.register())
		pairs = append(pairs, b.claim(b.connect(1, 0), coflows[i]))
	}
	for _, p := range pairs {
		must(p.server.Write(make([]byte, size)))
	}
	settle()
	restart := b.inject(fault.KillAgent, 1)
	for _, p := range pairs {
		must(io.ReadFull(p.client, make([]byte, size)))
	}
	restart()
	b.check(b.AwaitLeases(b.ctx))
	time.Sleep(2 * time.Second) // The promise excuses a second after a fault, and then allows another.
	for _, cf := range coflows {
		if counted := coflow.Bytes(must(b.job.Get(b.ctx, cf.ID)).Service); counted != size {
			t.Errorf("coflow %d counts %d bytes, and %d had been read", cf.ID, counted, size)
		}
	}
}

// The kernel runs ahead of the watermarks, which must catch up although their hosts have heard of a cancel.
func TestACancelledCoflowsCountHasWhatWasReadBeforeTheCancel(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	type bounds struct{ read, written int64 }
	moved := map[client.ID]bounds{}
	for round := range 8 {
		cf := b.register()
		p := b.claim(b.connect(0, 1), cf)
		from, to := p.client, p.server
		if round%2 == 1 {
			from, to = to, from
		}
		s := flood(from, to)
		b.await(coflow.MB, s)
		read := s.received.Load()
		must(b.job.Cancel(b.ctx, cf.ID, "test"))
		s.writer.Wait()
		moved[cf.ID] = bounds{read, s.sent.Load()}
	}
	for id, m := range moved {
		b.eventually(fmt.Sprintf("the count is between the %d bytes that were read and the %d that were written", m.read, m.written), func() bool {
			n := must(b.job.Get(b.ctx, id)).Service
			return m.read <= n && n <= m.written
		})
	}
}

func TestWithNoFaultACountBecomesExact(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	sizes := map[client.ID]coflow.Bytes{}
	for _, size := range []coflow.Bytes{1, 20 * coflow.KB, coflow.MB} {
		cf := b.register()
		p := b.claim(b.connect(0, 1), cf)
		b.transfer(p.client, p.server, size)
		b.transfer(p.server, p.client, 2*size)
		p.client.Close()
		p.server.Close()
		b.complete(cf)
		sizes[cf.ID] = 3 * size
	}
	b.check(cluster.AwaitFinalCounts(b.ctx, b.job))
	for id, size := range sizes {
		if cf := must(b.job.Get(b.ctx, id)); cf.ServiceIsLowerBound || coflow.Bytes(cf.Service) != size {
			t.Errorf("%d bytes were read, and the coflow is %+v", size, cf)
		}
	}
}

// A writer of short messages has a standing grant, by which it goes on sending between the news of a cancel and the reset.
func TestACancelledCoflowsCountHasWhatWasReadUntilTheReset(t *testing.T) {
	movesLittle(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	type bounds struct{ read, written int64 }
	moved := map[client.ID]bounds{}
	for round := range 12 {
		cf := b.register()
		p := b.claim(b.connect(0, 1), cf)
		from, to := p.client, p.server
		if round%2 == 1 {
			from, to = to, from
		}
		var read, written atomic.Int64
		var ends sync.WaitGroup
		ends.Go(func() {
			for message := make([]byte, 10); ; {
				n, err := from.Write(message)
				written.Add(int64(n))
				if _, echoErr := from.Read(message[:1]); err != nil || echoErr != nil {
					return
				}
				read.Add(1)
			}
		})
		ends.Go(func() {
			for message := make([]byte, 10); ; {
				n, err := io.ReadFull(to, message)
				read.Add(int64(n))
				n, echoErr := to.Write(message[:1])
				written.Add(int64(n))
				if err != nil || echoErr != nil {
					return
				}
			}
		})
		b.eventually("messages pass", func() bool { return read.Load() > 200 })
		must(b.job.Cancel(b.ctx, cf.ID, "test"))
		ends.Wait()
		moved[cf.ID] = bounds{read.Load(), written.Load()}
	}
	for id, m := range moved {
		b.eventually(fmt.Sprintf("the count is between the %d bytes that were read and the %d that were written", m.read, m.written), func() bool {
			n := must(b.job.Get(b.ctx, id)).Service
			return m.read <= n && n <= m.written
		})
	}
}
