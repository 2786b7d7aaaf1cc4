package inplace_test

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// A story is forty random steps of claims, releases, endings and faults, on connections to a listed port. Afterwards the ledger
// must have no more bytes than were written, and all that were read unless it says that it is a lower bound.
//
// A number gives the same steps but not the same races, so stories run only on request. Run some hundreds after a change to
// bills or counts. See journal/measurements/the-last-reading-before-0.4.0.md.

var (
	stories          = flag.Int("stories", 0, "how many random stories of claims to tell")
	firstStory       = flag.Int("stories.from", 0, "the number of the first")
	longStories      = flag.Bool("stories.long", false, "add cuts between the agents, and waits that outlast their patience")
	storyConnections = flag.Int("stories.connections", 1, "how many connections go through each step together")
)

func TestUsageIsTrueInRandomStoriesOfClaims(t *testing.T) {
	if *stories == 0 {
		t.Skip("give -stories a number")
	}
	waitsAMinute(t)
	runAtOnce(t, 12)
	for number := *firstStory; number < *firstStory+*stories; number++ {
		t.Run(fmt.Sprint(number), func(t *testing.T) {
			s := &story{lossySwitch: newLossySwitch(t, intercepting(2)), dice: rand.New(rand.NewPCG(uint64(number), 7)), losesKernels: number%3 == 0}
			for range 10 {
				s.coflows = append(s.coflows, s.register())
			}
			s.standing.Ticket = must(s.job.StandingTicket(s.ctx))
			s.reconnect()
			for range 40 {
				s.step()
			}
			s.conclude()
		})
	}
}

const storysLeader = 2 // This is its index among the mends, after the two hosts.

type story struct {
	lossySwitch
	dice         *rand.Rand
	losesKernels bool

	coflows  []client.Coflow
	standing client.Coflow
	claimed  int // so many of the coflows
	isHeld   bool
	mends    [3]func() // of each host's agent and of the leader, while those are down
	waited   time.Duration

	pairs         []pair
	ways          []*oneWay // Each pair has two, and the upload is first.
	read, written int64     // on connections that are closed
}

func (s *story) step() {
	ctx, cancel := context.WithTimeout(s.ctx, 5*time.Second)
	defer cancel()
	switch n := s.dice.IntN(100); {
	case n >= 6 && s.dice.IntN(7) == 0:
		s.rareStep(ctx)
	case n < 22:
		s.write()
	case n < 32:
		s.Log("all is read:", s.readAll(3*time.Second))
	case n < 48 && s.mends[0] == nil && s.claimed < len(s.coflows):
		s.claimNext(ctx)
	case n < 58 && s.mends[0] == nil && s.isHeld:
		for _, p := range s.pairs {
			s.Log("release:", s.caller(0).Release(ctx, p.claimFor(s.coflows[s.claimed-1])))
		}
		s.isHeld = false
	case n < 70 && s.mends[storysLeader] == nil && s.claimed > 0:
		s.endCoflow(ctx)
	case n < 90:
		s.failOrMend()
	case n < 94 && *longStories:
		s.cutOrHeal()
	default:
		s.wait()
	}
}

func (s *story) rareStep(ctx context.Context) {
	switch what, host := s.dice.IntN(8), s.dice.IntN(2); {
	case what < 4 && s.readAll(3*time.Second):
		s.reconnect()
		s.Log("new connections")
	case what == 4 && s.mends[0] == nil:
		for _, p := range s.pairs {
			s.Log("standing claim:", s.caller(0).Claim(ctx, p.claimFor(s.standing)))
		}
	case what > 4 && what < 7 && s.mends[host] == nil && s.mends[storysLeader] == nil:
		s.inject(fault.WipeAgent, host)()
		s.Log("wiped the disk of host", host)
	case what == 7 && s.mends[host] == nil && s.losesKernels:
		restart := s.inject(fault.KillAgent, host)
		s.forgetKernel(host)
		restart()
		s.Log("lost the kernel of host", host)
	}
}

func (s *story) write() {
	side, size := s.dice.IntN(3), []int{100, 4000, 100_000, 300_000}[s.dice.IntN(4)]/len(s.pairs)
	for i, w := range s.ways {
		if side == 2 || i%2 == side {
			w.toWrite.Add(int64(size + 1))
		}
	}
	time.Sleep(time.Duration(s.dice.IntN(30)) * time.Millisecond)
	s.Log("write", size+1, []string{"up", "down", "both ways"}[side])
}

func (s *story) claimNext(ctx context.Context) {
	cf := s.coflows[s.claimed]
	s.claimed, s.isHeld = s.claimed+1, true
	claim := func(p pair) any { return s.caller(0).Claim(ctx, p.claimFor(cf)) }
	if s.dice.IntN(2) == 1 { // A pool's claim may be promised.
		pool := s.openPool()
		claim = func(p pair) any { return pool.give(tunnel.OpClaim, p, cf) }
	}
	for _, p := range s.pairs {
		s.Log("claim for", cf.ID, claim(p))
	}
}

// endCoflow cancels none that has the connections, since their resets would leave the bytes that moved in doubt.
func (s *story) endCoflow(ctx context.Context) {
	i := max(s.claimed-1-s.dice.IntN(2), 0)
	if id := s.coflows[i].ID; s.dice.IntN(3) == 0 {
		_, err := s.job.Seal(ctx, id, client.Seal{Tunnels: true, Received: true, AcceptBroken: true})
		s.Log("seal", id, err)
	} else if !s.isHeld || i != s.claimed-1 {
		_, err := s.job.Cancel(ctx, id, "the story wants it")
		s.Log("cancel", id, err)
	}
}

func (s *story) failOrMend() {
	node, kind := s.dice.IntN(5)/2, []fault.Kind{fault.KillAgent, fault.KillAgent, fault.PauseAgent}[s.dice.IntN(3)]
	if node == storysLeader {
		kind = fault.KillCoordinators
	}
	if s.mends[node] == nil {
		s.mends[node] = s.inject(kind, node%2)
		s.Log(kind, node)
		if s.dice.IntN(2) == 1 {
			return
		}
	}
	s.mends[node]()
	s.mends[node] = nil
	s.Log("mend", node)
}

func (s *story) cutOrHeal() {
	if s.dice.IntN(3) == 0 {
		s.heal()
		s.Log("heal")
		return
	}
	for _, host := range [][]int{{0}, {1}, {0, 1}}[s.dice.IntN(3)] {
		s.cutLink(host)
		s.Log("cut the link from host", host)
	}
}

func (s *story) wait() {
	span := time.Duration(s.dice.IntN(1500)) * time.Millisecond
	if *longStories && s.waited < 40*time.Second {
		span = []time.Duration{12, 12, 35}[s.dice.IntN(3)] * time.Second
	}
	s.waited += span
	time.Sleep(span)
	s.Log("waited", span)
}

func (s *story) closeAll() {
	for _, w := range s.ways {
		s.read, s.written = s.read+w.read.Load(), s.written+w.written.Load()
	}
	for _, p := range s.pairs {
		p.close()
	}
	s.pairs, s.ways, s.isHeld = nil, nil, false
}

func (s *story) reconnect() {
	s.closeAll()
	for range *storyConnections {
		p := s.connect(0, 1)
		s.pairs, s.ways = append(s.pairs, p), append(s.ways, newOneWay(s.ctx, p.client, p.server), newOneWay(s.ctx, p.server, p.client))
	}
}

// readAll reports whether each connection has delivered all its bytes in time, or has broken.
func (s *story) readAll(patience time.Duration) bool {
	for by := time.Now().Add(patience); time.Now().Before(by); time.Sleep(5 * time.Millisecond) {
		isOver := true
		for i, w := range s.ways {
			w.toRead.Store(w.toWrite.Load())
			isOver = isOver && (w.read.Load() == w.toWrite.Load() || w.isBroken.Load() || s.ways[i^1].isBroken.Load())
		}
		if isOver {
			return true
		}
	}
	return false
}

func (s *story) conclude() {
	s.heal()
	for _, mend := range s.mends {
		if mend != nil {
			mend()
		}
	}
	s.check(s.AwaitLeases(s.ctx))
	if !s.readAll(40 * time.Second) {
		s.Error("the bytes never came")
	}
	s.closeAll()
	s.expectNothingLeft()
	for _, cf := range s.coflows {
		s.job.SealAndWait(s.ctx, cf.ID, client.Seal{Tunnels: true, Received: true, AcceptBroken: true})
	}
	s.check(cluster.AwaitFinalCounts(s.ctx, s.job))

	var billed int64
	var isLowerBound bool
	// The looks go on for a while, since a byte that is billed twice may come late.
	for looks, by := 15, time.Now().Add(15*time.Second); looks > 0 && time.Now().Before(by); time.Sleep(100 * time.Millisecond) {
		usage := must(s.Admin.Insight().GetUsage(s.ctx, new(apiv1.GetUsageRequest)))
		billed, isLowerBound = 0, strings.Contains(usage.LowerBound, "lost")
		for _, row := range usage.Rows {
			billed += int64(row.Bytes)
		}
		if billed >= s.read || isLowerBound {
			looks--
		}
	}
	s.Logf("read %d, written %d, billed %d, as a lower bound: %v", s.read, s.written, billed, isLowerBound)
	if billed > s.written || billed < s.read && !isLowerBound {
		s.Fail()
		for _, cf := range s.coflows[:s.claimed] {
			cf = must(s.job.Get(s.ctx, cf.ID))
			s.Log(cf.ID, cf.State, cf.Service, cf.Reason)
		}
	}
}

// A oneWay is a direction of a connection that writes and reads only as far as it is told.
type oneWay struct {
	toWrite, written, toRead, read atomic.Int64
	isBroken                       atomic.Bool
}

func newOneWay(ctx context.Context, from, to *net.TCPConn) *oneWay {
	to.SetReadBuffer(64 << 10)
	from.SetWriteBuffer(300 << 10)
	w := new(oneWay)
	go w.pump(ctx, from, noise(), &w.toWrite, &w.written)
	go w.pump(ctx, io.Discard, to, &w.toRead, &w.read)
	return w
}

func (w *oneWay) pump(ctx context.Context, to io.Writer, from io.Reader, goal, done *atomic.Int64) {
	for ctx.Err() == nil {
		left := goal.Load() - done.Load()
		if left <= 0 {
			time.Sleep(5 * time.Millisecond)
			continue
		}
		n, err := io.CopyN(to, from, min(left, 32<<10))
		done.Add(n)
		if err != nil {
			w.isBroken.Store(true)
			return
		}
	}
}
