package tunnel_test

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
)

// A program is one end of a connection. It keeps track of what it has done, so that a clean end can be checked.
type program struct {
	conn          *net.TCPConn
	peer          *program
	wrote, read   int64
	arrived       int64 // how many bytes it is known to have been given
	ended, failed bool
}

// A scene is a connection in a coflow of its own.
type scene struct {
	poolbed
	cf             client.Coflow
	id             uint64 // in the pool, or 0 for a plain tunnel
	client, server *program
}

func (b poolbed) newScene(id uint64) *scene {
	s := &scene{poolbed: b, cf: b.register(), id: id, client: new(program), server: new(program)}
	s.client.peer, s.server.peer = s.server, s.client
	if id != 0 {
		s.client.conn, s.server.conn = b.dial(id, s.cf)
	} else {
		s.client.conn, s.server.conn = b.connect(b.open(tunnel.Request{Ticket: s.cf.Ticket, Host: "h1", Port: allowedPort, Once: true}), b.target)
	}
	return s
}

func (p *program) write() {
	n, err := p.conn.Write([]byte{1})
	p.wrote, p.failed = p.wrote+int64(n), p.failed || err != nil
}

// play takes steps such as "client writes, park". A program that sends also waits until the byte has arrived.
func (s *scene) play(steps string) {
	for step := range strings.SplitSeq(steps, ", ") {
		who, verb, _ := strings.Cut(step, " ")
		switch p := map[string]*program{"client": s.client, "server": s.server}[who]; cmp.Or(verb, who) {
		case "":
		case "park":
			s.check(s.pool.Send(tunnel.Order{Op: tunnel.OpPark, ID: s.id, Written: new(uint64(1 + s.client.wrote))}))
		case "writes":
			p.write()
		case "sends":
			p.write()
			s.awaitUnread(p.peer.conn, 1)
			p.peer.arrived++
		case "reads":
			p.read += must(io.CopyN(io.Discard, p.conn, 1))
		case "ends":
			p.ended = true
			s.check(p.conn.CloseWrite())
		case "drains":
			p.read += must(io.Copy(io.Discard, p.conn))
		default:
			s.Fatal("no such step:", step)
		}
	}
}

// expectNoShortEnd wants each program to be reset, unless it has had all of a stream that has ended.
func (s *scene) expectNoShortEnd(name string) {
	for who, p := range map[string]*program{"client": s.client, "server": s.server} {
		n, err := io.Copy(io.Discard, p.conn)
		whole := err == nil && p.peer.ended && p.read+n == p.peer.wrote
		if !whole && !p.failed && !errors.Is(err, syscall.ECONNRESET) {
			s.Errorf("%s: the %s read %d of %d bytes and then %v, want a reset", name, who, p.read+n, p.peer.wrote, err)
		}
	}
}

// The agents cannot reach each other, and then one or both end. No coflow may complete that has lost a byte or an end.
// T170 is among these.
func TestWhatBecomesOfAConnectionWhoseAgentEndsInACut(t *testing.T) {
	t.Parallel()
	type harm int
	const (
		nothingLost   harm = iota
		leftWaiting        // Nothing is lost, but a program is reset while it may expect more.
		lostUnseen         // Only the exit can know.
		lostInSight        // of the entrance
		stillReadable      // The client may or may not read on after the reset, and no agent sees which.
	)
	const plain, pooled = false, true
	stories := map[string]struct {
		pooled           bool
		beforeCut, inCut string
		harm             harm
	}{
		"a pooled connection is idle":             {pooled, "", "", leftWaiting},
		"it is parked in the cut":                 {pooled, "", "park", nothingLost},
		"its client's last read is in the cut":    {pooled, "server sends, park", "client reads", nothingLost},
		"its server's last read is in the cut":    {pooled, "client sends, park", "server reads", nothingLost},
		"its server has not read":                 {pooled, "client sends", "park", lostUnseen},
		"its server has not read what was parked": {pooled, "client sends, park", "", lostUnseen},
		"its server writes in the cut":            {pooled, "", "server writes, park", lostUnseen},
		"its client has not read":                 {pooled, "server sends", "park", stillReadable},
		"its client writes in the cut":            {pooled, "", "client writes, park", lostInSight},

		"a tunnel's programs both end in the cut": {plain, "", "client ends, server ends", leftWaiting},
		"the client ends in the cut":              {plain, "server ends, client drains", "client ends", leftWaiting},
		"the server ends in the cut":              {plain, "client ends, server drains", "server ends", leftWaiting},
		"both read in the cut":                    {plain, "client sends, server sends, client ends, server ends", "client reads, server reads", nothingLost},
		"the server has not read":                 {plain, "client sends, client ends, server ends, client drains", "", lostUnseen},
		"the server has not ended":                {plain, "client ends, server drains", "", lostUnseen},
		"the server writes in the cut":            {plain, "client ends, server drains", "server writes, server ends", lostUnseen},
		"the client has not read":                 {plain, "server sends, server ends, client ends, server drains", "", lostInSight},
		"nor has it heard of the server's read":   {plain, "client sends, client ends, server sends, server ends", "server drains", lostUnseen},
		"the client has not ended":                {plain, "server ends, client drains", "", lostInSight},
		"the client writes in the cut":            {plain, "server ends, client drains", "client writes, client ends", lostInSight},
	}
	for name, m := range map[string]mishap{
		"the entrance is killed": {near: fault.KillAgent},
		"the entrance stops":     {near: fault.RestartAgent},
		"the exit is killed":     {far: fault.KillAgent},
		"the exit stops":         {far: fault.RestartAgent},
		"both are killed":        {near: fault.KillAgent, far: fault.KillAgent},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newPoolbed(t, 0)
			cut := b.prepareCut()
			scenes := map[string]*scene{}
			for name, story := range stories {
				var id uint64
				if story.pooled {
					id = uint64(len(scenes) + 1)
				}
				scenes[name] = b.newScene(id)
				scenes[name].play(story.beforeCut)
			}
			time.Sleep(300 * time.Millisecond) // The acknowledgements of those ends are saved and cross, which nothing shows.
			mend := cut()
			for name, s := range scenes {
				s.play(stories[name].inCut)
			}
			time.Sleep(300 * time.Millisecond) // The agents read those ends, which nothing shows.
			b.suffer(m, func() {})
			b.check(mend())

			var checks sync.WaitGroup
			for name, s := range scenes {
				checks.Go(func() {
					want := []client.State{client.Unverified, client.Failed}
					switch harm := stories[name].harm; {
					case harm == nothingLost && m.near == "": // The entrance may have had both acknowledgements.
						want = []client.State{client.Unverified, allRead}
					case harm == nothingLost, harm == leftWaiting, harm == stillReadable && m.near == "":
						want = want[:1]
					case harm == lostInSight && m.near == "":
						want = want[1:]
					}
					if m.near != "" { // Its doubts have died with it.
						want = append(slices.Clip(want), allRead)
					}
					for _, p := range []*program{s.client, s.server} {
						if p.read < p.arrived { // A living agent would wait for it to read.
							p.failed = true
							p.conn.Close()
						}
					}
					if got := b.sealedState(s.cf, 90*time.Second); !slices.Contains(want, got.State) {
						t.Errorf("%s: the coflow is %v, want one of %v. %s", name, got.State, want, got.Reason)
					}
					s.expectNoShortEnd(name)
				})
			}
			checks.Wait()
		})
	}
}

// What programs give to an agent that stands still dies with it, and no node ever hears of that. T130, T190, T227 and A112 are among these.
func TestWhatDiesWithAnAgentLeavesItsCoflowUnverified(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	other := *b.testbed
	other.job = b.Client(otherTenant, 0)
	earlier, moved, movedLate, theirs := b.register(), b.register(), b.register(), other.register()
	idlePort, unusedOpen, lastRead, untouched := b.register(), b.register(), b.register(), b.register()
	elsewhere := b.register()
	var ends []*net.TCPConn
	for id := range uint64(3) {
		near, far := b.dial(1+id, earlier)
		b.order(tunnel.OpPark, 1+id, client.Coflow{})
		ends = append(ends, near, far)
	}
	b.expectAllRead(earlier)
	entrance := b.openOnce()
	b.open(tunnel.Request{Ticket: idlePort.Ticket, Host: "h1", Port: allowedPort})
	near, far := b.dial(4, lastRead)
	b.order(tunnel.OpOpen, 5, unusedOpen)
	b.next(tunnel.Listening, 5, "")
	must(far.Write([]byte("ok")))
	far.Close()
	b.awaitUnread(near, 2)

	resume := b.pause(0)
	must(io.ReadFull(near, make([]byte, 2)))
	for i, cf := range []client.Coflow{moved, theirs, movedLate} {
		b.order(tunnel.OpMove, uint64(1+i), cf)
		must(ends[2*i].Write([]byte{1}))
		for range 2000 { // The last move stays in the owner's socket.
			b.order(tunnel.OpPark, 9, client.Coflow{})
		}
	}
	waiting := b.own(must(net.Dial("tcp", entrance.Address)))
	must(waiting.Write([]byte("hello")))
	b.restart(0)
	b.check(resume())

	for _, cf := range []client.Coflow{b.coflow, moved, movedLate, idlePort, unusedOpen, lastRead, untouched} {
		b.expectState(cf, unwitnessed...)
	}
	other.expectState(theirs, unwitnessed...)
	b.sealWithWord(elsewhere)
	for i, conn := range append(ends, near, waiting) {
		b.expectReset(fmt.Sprint("program ", i), conn)
	}
}
