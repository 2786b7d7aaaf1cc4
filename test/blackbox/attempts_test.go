package blackbox

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

// Senders on h1 keep coming back to a new agent, and find their coflows complete: by their own flow, whose acknowledgement was
// lost with the old agent, or by a second attempt from h2. Their receivers' agent is restarted too.
func TestWritersThatResumeAfterTheirCoflowCompleted(t *testing.T) {
	needStrainFlag(t)
	t.Parallel()
	r := &record{terms: terms{capacity: 100e6 / 8, slice: *slice, lease: 2 * time.Second, weights: weights}}
	c := startCluster(t, r.terms, 3)
	random := rand.New(rand.NewPCG(*seed, 0))
	var atSender, atReceiver []round
	for range 12 {
		atSender = append(atSender, round{[]string{"kill-agent"}, time.Duration(100+random.IntN(4000)) * time.Millisecond, "h1"})
		atReceiver = append(atReceiver, round{[]string{"wipe-agent"}, time.Duration(random.IntN(500)) * time.Millisecond, "h0"})
	}
	atSender = append(atSender, round{[]string{"kill-again"}, 15 * time.Second, "h1"})
	exercise(c, r, atSender, random, func(l *load) {
		l.workers.Go(func() { c.play(r, atReceiver, rand.New(rand.NewPCG(*seed, 1))) })
		for i := range uint64(24) {
			random := rand.New(rand.NewPCG(*seed, 2+i))
			l.workers.Go(func() {
				for l.running() {
					l.newJob("etl", random).twoAttempts()
				}
			})
		}
	})
	for _, v := range []verdict{exactlyOnce(r), completeAfterAck(r)} {
		t.Logf("checked %d, broken %d; %s", v.checked, len(v.violations), v.margin)
		for _, violation := range v.violations[:min(8, len(v.violations))] {
			t.Error(violation)
		}
	}
	type ending struct{ arrived, toldSo bool }
	late := map[ending]int{}
	for _, h := range r.histories() {
		for _, f := range h.flows {
			completedWhileDown := func(c call) bool {
				return c.answer.State == client.Complete && slices.ContainsFunc(r.faults, func(x fault) bool {
					return x.host == f.src && f.opened < x.from && x.sure.from < c.to && c.to < x.sure.to && x.sure.to < f.sender.at
				})
			}
			if slices.ContainsFunc(h.answers(), completedWhileDown) {
				late[ending{f.arrivedBy(never - 1), f.sender.err == nil}]++
			}
		}
	}
	t.Logf("writers whose coflow completed while their agent was down: %+v", late)
	if late[ending{true, true}] == 0 || late[ending{false, false}] == 0 {
		t.Error("this run is no evidence")
	}
}

// twoAttempts is a job with one flow, and mostly a second attempt at it that does not wait for the first to fail.
func (j *job) twoAttempts() {
	if !j.admit(0) {
		return
	}
	j.seal(j.ctx, 1)
	first := transfer{src: 1, size: j.bytes(50*time.Nanosecond, 100*time.Millisecond), sync: j.upTo(time.Second), rest: j.upTo(50 * time.Millisecond)}
	second := transfer{src: 2, size: first.size}
	if j.random.IntN(2) == 0 {
		first.writeSize = 1 + first.size/4 // so that a kill finds it unfinished
	}
	var others sync.WaitGroup
	defer others.Wait()
	others.Go(j.wait)
	var secondAttempt sync.WaitGroup
	if delay := j.upTo(1500 * time.Millisecond); delay < time.Second {
		secondAttempt.Go(func() { time.Sleep(delay); j.attempt(client.Flow{Attempt: 1}, second) })
	}
	f := j.attempt(client.Flow{}, first)
	secondAttempt.Wait()
	if f.sender.err != nil {
		j.cancel(j.ctx)
	}
}

// A second writer of an attempt that was delivered resumes at a new agent, before the receiver has heard from it.
// On a fast port the writer can close with more bytes than its agent has taken.
func TestASecondWriterIsNotToldOfSuccess(t *testing.T) {
	needLongFlag(t)
	for name, sizes := range map[string][2]int{"longer": {10, 1000}, "shorter": {1000, 10}, "empty": {10, 0}, "alike": {10, 10}, "both empty": {0, 0}, "unsent": {10, 2 << 20}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			x := newTrialAt(t, fastPort, time.Minute)
			c := x.register("twice")
			h0 := x.hosts[0]
			x.expect("the first writer", x.move(c.Ticket, 0, "h1", sizes[0]), nil)
			mend := x.network.sever(between("h0", "h"))
			restart := func() {
				x.injectOn("kill-agent", 0)()
				time.Sleep(settleTime)
			}
			restart()
			w, err := x.on["h0"].Send(x.ctx, c.Ticket, client.Flow{}, "h1")
			h0.must(err)
			_, err = w.Write(randomBytes(sizes[1]))
			h0.must(err)
			closed := make(chan error)
			go func() { closed <- w.Close() }()
			time.Sleep(time.Second)
			restart()
			mend()
			x.expect("the second writer", <-closed, client.ErrDuplicateFlow)
		})
	}
}
