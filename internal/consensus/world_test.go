package consensus_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/consensus"
	"github.com/shufflefair/shufflefair/internal/lab/raftsim"
)

const hop = 200 * time.Microsecond

// A world is a cluster on one thread, so that a seed repeats a run exactly.
type world struct {
	*raftsim.Cluster
	dice   *rand.Rand
	now    coflow.Time
	agenda []event // in order of time

	side map[*raftsim.Member]int // members on different sides hear nothing of each other
	// noisy loses, repeats and delays messages.
	noisy bool
	// intercept sees each message, may change it, and says how much longer it takes. A negative time loses it.
	intercept    func(m *consensus.Message) time.Duration
	acked        map[string]bool
	proposed     int
	reconfigured bool
}

type event struct {
	at coflow.Time
	do func()
}

func (w *world) Now() coflow.Time { return w.now }

func (w *world) After(d time.Duration, do func()) {
	place := sort.Search(len(w.agenda), func(i int) bool { return w.agenda[i].at > w.now+d })
	w.agenda = slices.Insert(w.agenda, place, event{w.now + d, do})
}

// A failure ends a script.
type failure struct{ error }

// errUnsafe marks the failures in which Raft's safety broke, as opposed to the script's expectations.
var errUnsafe = errors.New("unsafe")

// play runs a script on a cluster that has formed, and returns why it failed, if it did.
func play(size int, seed uint64, script func(w *world)) (err error) {
	w := &world{dice: rand.New(rand.NewPCG(seed, uint64(size))), side: map[*raftsim.Member]int{}, acked: map[string]bool{}}
	w.Cluster = raftsim.New(raftsim.Config{
		Clock: w, Dice: w.dice, Members: size, SnapshotBytes: 4 << 10, WriteTime: time.Millisecond, Journey: w.journey,
		Committed: func(_ *raftsim.Member, e consensus.Entry) { w.acked[string(e.Data)] = true },
	})
	defer func() {
		switch stop := recover().(type) {
		case nil:
		case failure:
			err = stop.error
		case string: // the library has found one of its invariants broken
			err = fmt.Errorf("%w: at %v, %s", errUnsafe, w.now, stop)
		default:
			panic(stop)
		}
	}()
	w.start(w.Members...)
	w.put()
	script(w)
	return nil
}

func (w *world) failf(format string, args ...any) {
	var statuses string
	for _, m := range w.Members {
		statuses += fmt.Sprintf("\n%s: %+v", m.Name, m.Status())
	}
	panic(failure{fmt.Errorf("at %v, %s%s", w.now, fmt.Sprintf(format, args...), statuses)})
}

func (w *world) journey(from, to *raftsim.Member, m *consensus.Message) []time.Duration {
	delay := hop
	if w.intercept != nil {
		delay += w.intercept(m)
	}
	if w.side[from] != w.side[to] || delay < hop {
		return nil
	}
	if w.noisy {
		late := delay + time.Duration(w.dice.ExpFloat64()*float64(200*time.Millisecond))
		switch w.dice.IntN(30) {
		case 0:
			return nil
		case 1:
			return []time.Duration{late}
		case 2:
			return []time.Duration{delay, 5 * late}
		}
	}
	return []time.Duration{delay}
}

func (w *world) wait(d time.Duration) {
	end := w.now + d
	for len(w.agenda) > 0 && w.agenda[0].at <= end {
		next := w.agenda[0]
		w.agenda = w.agenda[1:]
		w.now = next.at
		next.do()
		if w.Violation != nil {
			panic(failure{fmt.Errorf("%w: %w", errUnsafe, w.Violation)})
		}
	}
	w.now = end
}

func (w *world) eventually(limit time.Duration, done func() bool) bool {
	for end := w.now + limit; !done(); w.wait(10 * time.Millisecond) {
		if w.now > end {
			return false
		}
	}
	return true
}

// offer gives a new entry and a read to every member that believes that it leads.
func (w *world) offer() (entry string) {
	w.proposed++
	entry = fmt.Sprint("entry ", w.proposed)
	for _, m := range w.Members {
		m.Confirm(func(bool) {})
		m.Do(func(node *consensus.Node, now coflow.Time) { _, _ = node.Propose(now, []byte(entry)) })
	}
	return entry
}

// commits reports whether a new entry is committed within a time.
func (w *world) commits(limit time.Duration) bool {
	var offered []string
	return w.eventually(limit, func() bool {
		if slices.ContainsFunc(offered, func(entry string) bool { return w.acked[entry] }) {
			return true
		}
		offered = append(offered, w.offer())
		return false
	})
}

func (w *world) put() {
	if !w.commits(3 * time.Second) {
		w.failf("nothing was committed")
	}
}

// converge waits until everyone has applied all that was ever committed, and so fails if any of it is lost.
func (w *world) converge() {
	w.put()
	goal := w.Committed()
	lags := func(m *raftsim.Member) bool { return m.Status().Applied < goal }
	if !w.eventually(5*time.Second, func() bool { return !slices.ContainsFunc(w.Members, lags) }) {
		w.failf("not everyone has reached entry %d", goal)
	}
}

func (w *world) start(members ...*raftsim.Member) {
	for _, m := range members {
		m.Start()
	}
}

// cut gives the members a side of their own.
func (w *world) cut(members ...*raftsim.Member) {
	for _, m := range members {
		w.side[m] = 1 + members[0].Number
	}
}

// cutOnly heals all other cuts.
func (w *world) cutOnly(members ...*raftsim.Member) {
	clear(w.side)
	w.cut(members...)
}

func (w *world) leave(m *raftsim.Member) {
	m.Leave()
	w.wait(400 * time.Millisecond)
	m.Kill()
}

// byRole returns the members with the leader first.
func (w *world) byRole() []*raftsim.Member {
	leader := w.Leader()
	return append([]*raftsim.Member{leader}, slices.DeleteFunc(slices.Clone(w.Members), func(m *raftsim.Member) bool { return m == leader })...)
}

func (w *world) named(m consensus.Member) *raftsim.Member {
	return w.Members[slices.IndexFunc(w.Members, func(other *raftsim.Member) bool { return other.Name == m.Name })]
}

func deliver(to *raftsim.Member, m consensus.Message) {
	to.Do(func(node *consensus.Node, now coflow.Time) { node.Receive(now, m) })
}
