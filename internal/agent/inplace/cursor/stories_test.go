package cursor

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A story plays a connection, its program, its server's host and its agents against the cursor. The agent keeps what the real one
// does: a note for each span, and the cursor in one commit with the bill. It may be killed between any two writes to those.
//
// In every story the bill and the highest watermarks must add up to the bytes that passed. If all proposals come, each
// owner must also have just the bytes that were written under it.

var stories = flag.Int("stories", 20_000, "how many seeded stories to tell; a million take about two minutes")

func TestEachByteHasOneOwnerInRandomStories(t *testing.T) {
	for seed := range *stories {
		if err := tell(uint64(seed)); err != nil {
			t.Fatalf("story %d: %v", seed, err)
		}
	}
}

const (
	out, in = coflow.Egress, coflow.Ingress
	nobody  = 0 // This stands for the connection's own tenant among the IDs of spans.
)

type totals map[uint64][2]coflow.Bytes

func (t totals) add(owner uint64, side coflow.Side, n coflow.Bytes) {
	both := t[owner]
	both[side] += n
	t[owner] = both
}

// kept is what outlives an agent.
type kept struct {
	notes map[uint64]string
	at    Places
	bill  [2]coflow.Bytes
}

type story struct {
	dice *rand.Rand
	// isFaithful says that every proposal comes, and that no claim is refused, so that the owners can be known.
	isFaithful bool

	first           [2]uint32
	written, passed [2]coflow.Bytes
	serial, holder  uint64
	proposals       map[uint64]coflow.Bytes // These are on their way.
	truth           totals
	watermarks      totals // The leader keeps the highest.

	kept   kept
	cursor *Cursor
	spans  []*Span
	due    [2]coflow.Bytes
}

func tell(seed uint64) error {
	dice := rand.New(rand.NewPCG(seed, 1))
	s := &story{
		dice: dice, isFaithful: seed%2 == 0, first: [2]uint32{dice.Uint32(), dice.Uint32()},
		proposals: map[uint64]coflow.Bytes{}, truth: totals{}, watermarks: totals{},
	}
	s.kept = kept{notes: map[uint64]string{}, at: s.places(s.passed)}
	s.restart()
	steps := []func(){s.write, s.write, s.pass, s.pass, s.claim, s.release, s.propose, s.count, s.retire, s.restart}
	for range 60 {
		steps[dice.IntN(len(steps))]()
	}
	if s.isFaithful || dice.IntN(2) == 0 { // Otherwise the connection breaks with bytes unsent.
		s.passed = s.written
	}
	s.release()
	for len(s.proposals) > 0 {
		s.propose()
	}
	return s.conclude()
}

// places has totals that are as wrong as a kernel's may be.
func (s *story) places(offsets [2]coflow.Bytes) (p Places) {
	for side, n := range offsets {
		p[side] = Place{s.first[side] + uint32(n), int64(n) + s.dice.Int64N(1<<29) - 1<<28}
	}
	return p
}

func (s *story) size() coflow.Bytes {
	return coflow.Bytes(s.dice.Int64N([]int64{2, 5000, 1 << 24, 9 << 30}[s.dice.IntN(4)]))
}

// write lets no more wait in a socket than its buffer holds.
func (s *story) write() {
	side, n := coflow.Side(s.dice.IntN(2)), s.size()
	s.written[side] += n
	s.passed[side] = max(s.passed[side], s.written[side]-1<<26)
	s.truth.add(s.holder, side, n)
}

func (s *story) pass() {
	side := s.dice.IntN(2)
	s.passed[side] = min(s.passed[side]+s.size(), s.written[side])
}

// standing knows only of the inbound bytes that have arrived.
func (s *story) standing() Places {
	return s.places([2]coflow.Bytes{out: s.written[out], in: s.passed[in]})
}

func (s *story) save(span *Span) {
	text, _ := span.MarshalText()
	s.kept.notes[span.ID] = string(text)
}

func (s *story) find(id uint64) *Span {
	if i := slices.IndexFunc(s.spans, func(span *Span) bool { return span.ID == id }); i >= 0 {
		return s.spans[i]
	}
	return nil
}

func (s *story) end() {
	if span := s.find(s.holder); span != nil {
		span.End(s.standing())
		s.save(span)
	}
	s.holder = nobody
}

// release waits for the server's answers if the owners are to be known.
func (s *story) release() {
	if s.isFaithful {
		s.passed[in] = s.written[in]
	}
	s.end()
}

// claim waits for no bytes, so the earlier owner's inbound bytes may go on arriving.
func (s *story) claim() {
	for held := s.find(s.holder); s.isFaithful && held != nil && held.Awaits[out]; held = s.find(s.holder) {
		s.propose() // Its program waits for the answer.
	}
	s.serial++
	span := &Span{ID: s.serial, Follows: s.holder, Awaits: [2]bool{out: s.dice.IntN(2) == 0, in: true}}
	s.end()
	if !s.isFaithful && s.dice.IntN(10) == 0 {
		s.restart()
		return
	}
	span.From = s.standing()
	s.cursor.Begin(span)
	s.save(span)
	s.spans, s.holder, s.proposals[span.ID] = append(s.spans, span), span.ID, s.written[in]
}

// propose delivers the proposals in any order. An unfaithful server may say anything, or nothing.
func (s *story) propose() {
	waiting := slices.DeleteFunc(slices.Clone(s.spans), (*Span).IsSettled)
	if len(waiting) == 0 {
		return
	}
	span := waiting[s.dice.IntN(len(waiting))]
	proposal := s.places([2]coflow.Bytes{in: s.proposals[span.ID]})[in]
	delete(s.proposals, span.ID)
	switch fate := s.dice.IntN(4); {
	case s.isFaithful || fate == 0:
		s.cursor.Settle(span, proposal)
	case fate == 1:
		s.cursor.Settle(span, proposal.Plus(s.size()).Plus(-s.size()))
	case fate == 2:
		s.cursor.Settle(span, span.From[in])
	default:
		s.cursor.Withdraw(span)
	}
	s.save(span)
	if s.dice.IntN(5) == 0 {
		s.restart()
		return
	}
	for _, other := range s.spans {
		s.save(other)
	}
}

func (s *story) advance(isOver bool) {
	s.cursor.Advance(s.places(s.passed), isOver, func(owner *Span, side coflow.Side, n coflow.Bytes) {
		if owner == nil {
			s.due[side] += n
		}
	})
	for _, span := range s.spans {
		was := s.watermarks[span.ID]
		s.watermarks[span.ID] = [2]coflow.Bytes{max(was[out], s.cursor.Total(span, out)), max(was[in], s.cursor.Total(span, in))}
	}
}

// count may report watermarks although the cursor is not committed.
func (s *story) count() {
	s.advance(false)
	if s.dice.IntN(2) == 0 {
		s.commit()
	}
}

func (s *story) commit() {
	s.kept.at = s.cursor.At()
	s.kept.bill, s.due = [2]coflow.Bytes{s.kept.bill[out] + s.due[out], s.kept.bill[in] + s.due[in]}, [2]coflow.Bytes{}
}

// retire removes any span that has had its bytes. In an unfaithful story it also gives up on one that has not.
func (s *story) retire() {
	if len(s.spans) == 0 {
		return
	}
	s.advance(false)
	span := s.spans[s.dice.IntN(len(s.spans))]
	if !s.cursor.HasPassed(span) && (s.isFaithful || !span.Ended || !span.IsSettled()) {
		return
	}
	s.cursor.Remove(span)
	s.spans = slices.DeleteFunc(s.spans, func(other *Span) bool { return other == span })
	s.commit()
	delete(s.kept.notes, span.ID)
}

func (s *story) restart() {
	s.cursor, s.spans, s.due = New(s.kept.at), nil, [2]coflow.Bytes{}
	for id := range s.serial + 1 {
		if text, found := s.kept.notes[id]; found {
			span := new(Span)
			if err := span.UnmarshalText([]byte(text)); err != nil {
				panic(err)
			}
			s.cursor.Restore(span)
			s.spans = append(s.spans, span)
		}
	}
	for _, span := range s.spans {
		s.save(span)
	}
}

func (s *story) conclude() error {
	s.advance(true)
	s.commit()
	for _, span := range s.spans {
		if !s.cursor.HasPassed(span) {
			return fmt.Errorf("span %d waits for ever", span.ID)
		}
	}
	s.watermarks[nobody] = s.kept.bill
	var sum [2]coflow.Bytes
	for owner := range s.serial + 1 {
		got := s.watermarks[owner]
		sum[out], sum[in] = sum[out]+got[out], sum[in]+got[in]
		if s.isFaithful && got != s.truth[owner] {
			return fmt.Errorf("owner %d has %d bytes, and %d were written under it", owner, got, s.truth[owner])
		}
	}
	if sum != s.passed {
		return fmt.Errorf("the owners have %d bytes, and %d have passed", sum, s.passed)
	}
	return nil
}
