package inplace_test

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// A story is forty random steps of claims, releases, endings and faults, by three tenants, on hosts that may differ in whether
// they list the port. Afterwards each coflow's count and each tenant's bill must have just their own bytes (storyowners_test.go),
// and no connection may have been reset unless the coflow that claimed it was cancelled.
//
// A number gives the same steps but not the same races. CI tells the first few. Tell some hundreds after a change to bills or
// counts. See journal/decisions/one-cursor.md.

var (
	stories          = flag.Int("stories", 6, "how many random stories of claims to tell")
	firstStory       = flag.Int("stories.from", 0, "the number of the first")
	longStories      = flag.Bool("stories.long", false, "add cuts between the agents, and waits that outlast their patience")
	storyConnections = flag.Int("stories.connections", 1, "how many connections go through each step together")
)

// These tenants make claims. The evader opens the connections.
var claimants = []string{cluster.DefaultTenant, "ads"}

func TestUsageIsTrueInRandomStoriesOfClaims(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	waitsAMinute(t)
	runAtOnce(t, 12)
	for number := *firstStory; number < *firstStory+*stories; number++ {
		t.Run(fmt.Sprint(number), func(t *testing.T) {
			options := intercepting(2)
			options.Tenants = append(options.Tenants, config.Tenant{Name: claimants[1], Weight: 1})
			s := &story{lossySwitch: newLossySwitch(t, options), dice: rand.New(rand.NewPCG(uint64(number), 7)), losesKernels: number%3 == 0}
			s.own = owner{tenant: evader}
			for _, host := range [][]int{nil, {0}, nil, {1}, {0, 1}}[number%5] {
				s.Log("host", host, "lists no port")
				s.unlistPorts(host)
				if host == 0 {
					s.own = owner{}
				}
			}
			s.check(s.AwaitLeases(s.ctx))
			s.jobs = map[string]*client.Client{claimants[0]: s.job, claimants[1]: s.Client(claimants[1], 0)}
			for i := range 12 {
				tenant := claimants[i%2]
				cf := must(s.jobs[tenant].Register(s.ctx, client.Registration{Entrances: []string{"h0"}}))
				s.coflows = append(s.coflows, owner{tenant, cf.ID, cf.Ticket})
			}
			s.standing = owner{tenant: claimants[1], ticket: must(s.jobs[claimants[1]].StandingTicket(s.ctx))}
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

	jobs          map[string]*client.Client
	own, standing owner // The first has the bytes that no claim has.
	coflows       []owner
	claimed       int       // so many of the coflows
	mends         [3]func() // of each host's agent and of the leader, while those are down
	waited        time.Duration

	open, all []*storyConnection

	// These are the only causes for which bytes may be in no bill, and then the ledger must say so.
	judgeLostKernel, judgeLostDisk, leaderDied bool
}

func (s *story) step() {
	ctx, cancel := context.WithTimeout(s.ctx, 5*time.Second)
	defer cancel()
	switch n := s.dice.IntN(100); {
	case n >= 6 && s.dice.IntN(7) == 0:
		s.rareStep(ctx)
	case n < 16:
		s.write()
	case n < 28:
		s.fetch()
	case n < 32:
		s.Log("all is read:", s.readAll(3*time.Second))
	case n < 48 && s.mends[0] == nil && s.claimed < len(s.coflows):
		s.claimed++
		s.claimFor(ctx, s.coflows[s.claimed-1])
	case n < 60 && s.mends[0] == nil:
		s.release(ctx)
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
		s.claimFor(ctx, s.standing)
	case what > 4 && what < 7 && s.mends[host] == nil && s.mends[storysLeader] == nil:
		s.inject(fault.WipeAgent, host)()
		s.judgeLostDisk = s.judgeLostDisk || host == 0
		s.Log("wiped the disk of host", host)
	case what == 7 && s.mends[host] == nil && s.losesKernels:
		restart := s.inject(fault.KillAgent, host)
		s.forgetKernel(host)
		restart()
		s.judgeLostKernel = s.judgeLostKernel || host == 0
		s.doubtClaims()
		s.Log("lost the kernel of host", host)
	}
}

func (s *story) write() {
	side := s.dice.IntN(3)
	s.writeOn(side != down, side != up)
	time.Sleep(time.Duration(s.dice.IntN(30)) * time.Millisecond)
}

func (s *story) writeOn(isUp, isDown bool) {
	size := int64(1 + []int{100, 4000, 100_000, 300_000}[s.dice.IntN(4)]/len(s.open))
	for _, c := range s.open {
		for way, writes := range []bool{up: isUp, down: isDown} {
			if writes {
				c.ways[way].toWrite.Add(size)
			}
		}
	}
	s.Log("write", size, "up:", isUp, "down:", isDown)
}

// fetch is a request and its answer, whose owner is in no doubt.
func (s *story) fetch() {
	s.writeOn(true, false)
	s.readAll(3 * time.Second)
	s.writeOn(false, true)
	s.Log("all is read:", s.readAll(3*time.Second))
}

func (s *story) claimFor(ctx context.Context, o owner) {
	cf := client.Coflow{Ticket: o.ticket}
	claim, isPooled := func(p pair) error { return s.caller(0).Claim(ctx, p.claimFor(cf)) }, s.dice.IntN(2) == 1
	if isPooled { // A pool's claim may be promised.
		pool := s.openPool()
		claim = func(p pair) error {
			if answer := pool.give(tunnel.OpClaim, p, cf); answer.Kind == tunnel.Broken {
				return &answer.Error
			}
			return nil
		}
	}
	for _, c := range s.open {
		err := c.handOver(o, s.own, func() error { return claim(c.pair) })
		c.tenure().awaitsRequest = isPooled
		s.Log("claim for", o.id, "in a pool:", isPooled, err)
	}
	if *longStories {
		s.doubtClaims()
	}
}

func (s *story) release(ctx context.Context) {
	for _, c := range s.open {
		s.Log("release:", c.handOver(s.own, s.own, func() error { return s.caller(0).Release(ctx, c.claimFor(client.Coflow{})) }))
	}
}

// doubtClaims follows a fault after which a claim may lapse, and its connection go on without it.
func (s *story) doubtClaims() {
	for _, c := range s.open {
		c.tenure().owners = append(c.tenure().owners, s.own)
	}
}

func (s *story) endCoflow(ctx context.Context) {
	cf := s.coflows[max(s.claimed-1-s.dice.IntN(2), 0)]
	isHeld := slices.ContainsFunc(s.open, func(c *storyConnection) bool { return slices.Contains(c.tenure().owners, cf) })
	if fate := s.dice.IntN(6); fate < 2 {
		_, err := s.jobs[cf.tenant].Seal(ctx, cf.id, client.Seal{Tunnels: true, Received: true, AcceptBroken: true})
		s.Log("seal", cf.id, err)
	} else if !isHeld || fate == 2 {
		for _, c := range s.open {
			c.mayBeReset = c.mayBeReset || slices.Contains(c.tenure().owners, cf)
		}
		_, err := s.jobs[cf.tenant].Cancel(ctx, cf.id, "the story wants it")
		s.Log("cancel", cf.id, "which holds a connection:", isHeld, err)
	}
}

func (s *story) failOrMend() {
	node, kind := s.dice.IntN(5)/2, []fault.Kind{fault.KillAgent, fault.KillAgent, fault.PauseAgent}[s.dice.IntN(3)]
	if node == storysLeader {
		kind = fault.KillCoordinators
	}
	if s.mends[node] == nil {
		s.mends[node] = s.inject(kind, node%2)
		s.leaderDied = s.leaderDied || node == storysLeader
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
	for _, c := range s.open {
		if c.isBroken() && !c.mayBeReset {
			s.Error("a connection was reset with no cause")
		}
		c.close()
	}
	s.open = nil
}

func (s *story) reconnect() {
	s.closeAll()
	for range *storyConnections {
		p := s.connect(0, 1)
		c := &storyConnection{pair: p, ways: [2]*oneWay{newOneWay(s.ctx, p.client, p.server), newOneWay(s.ctx, p.server, p.client)}}
		c.tenures = []*storyTenure{{owners: []owner{s.own}}}
		s.open, s.all = append(s.open, c), append(s.all, c)
	}
}

// readAll reports whether each connection has delivered all its bytes in time, or has broken.
func (s *story) readAll(patience time.Duration) bool {
	for by := time.Now().Add(patience); time.Now().Before(by); time.Sleep(5 * time.Millisecond) {
		isOver := true
		for _, c := range s.open {
			for _, w := range c.ways {
				w.toRead.Store(w.toWrite.Load())
				isOver = isOver && (w.read.Load() == w.toWrite.Load() || c.isBroken())
			}
			c.noteRequests()
		}
		if isOver {
			return true
		}
	}
	return false
}

func (s *story) conclude() {
	s.heal()
	for _, mend := range slices.Backward(s.mends[:]) {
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
		s.jobs[cf.tenant].SealAndWait(s.ctx, cf.id, client.Seal{Tunnels: true, Received: true, AcceptBroken: true})
	}
	s.check(cluster.AwaitFinalCounts(s.ctx, s.job))

	var faults []string
	// The looks go on for a while, since a byte that is billed twice may come late.
	for looks, by := 15, time.Now().Add(20*time.Second); looks > 0 && time.Now().Before(by); time.Sleep(100 * time.Millisecond) {
		faults = s.findWrongOwners()
		if faults == nil {
			looks--
		}
	}
	for _, fault := range faults {
		s.Error(fault)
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
