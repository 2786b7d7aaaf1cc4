// Package cursor gives each byte of a connection exactly one owner.
//
// The host that has opened a connection keeps one cursor for each direction, and moves it over the bytes that have passed. Each
// claim owns a Span of them, and the connection's own tenant has those in between. Only assign moves a cursor, and only forwards,
// so the owners' bytes add up to the connection's whatever happens. Late news can give bytes to the wrong one of two neighbours,
// but can neither lose nor double them.
//
// No bound of a span is ever put behind the cursor. So whoever inherits the spans, and any earlier position of the cursor, finds
// the same owners. The reasons are in journal/decisions/one-cursor.md.
package cursor

import (
	"encoding/base64"
	"encoding/binary"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A Span is the bytes of one claim. Its maker must save it after each change, before the cursor moves again.
type Span struct {
	ID       uint64 // It rises with each span, and is not 0.
	Follows  uint64 // The span with this ID ends where this one begins.
	From, To Places
	Awaits   [2]bool // From may still move on, so the cursor stops there until Settle.
	Ended    bool    // Until then To means nothing.
}

// MarshalText is short, since the kernel has little room for a claim.
func (s Span) MarshalText() ([]byte, error) {
	packed, err := binary.Append(nil, binary.BigEndian, s)
	return base64.StdEncoding.AppendEncode(nil, packed), err
}

// UnmarshalText undoes MarshalText.
func (s *Span) UnmarshalText(text []byte) error {
	packed, err := base64.StdEncoding.AppendDecode(nil, text)
	if err == nil {
		_, err = binary.Decode(packed, binary.BigEndian, s)
	}
	return err
}

// IsSettled reports whether the span's beginning is fixed.
func (s *Span) IsSettled() bool { return s.Awaits == [2]bool{} }

// End gives the span no bytes beyond where its program stands. Only the first call counts.
func (s *Span) End(here Places) {
	if !s.Ended {
		s.Ended, s.To = true, Places{later(here[0], s.From[0]), later(here[1], s.From[1])}
	}
}

// A Cursor is that of both directions of one connection. Its owner's lock guards it.
type Cursor struct {
	at     Places
	spans  []*Span // The oldest is first, and only the last may be open.
	last   Places  // The connection ended there, if isOver.
	isOver bool
}

// New returns a cursor that has given away all bytes before some place.
func New(at Places) *Cursor { return &Cursor{at: at} }

// At is how far the cursor has come.
func (c *Cursor) At() Places { return c.at }

// HasSpans reports whether any span has been added and not removed.
func (c *Cursor) HasSpans() bool { return len(c.spans) > 0 }

// Begin adds a new span, whose From says where its program stands. If it Follows the newest one, it begins at that one's end
// instead, unless that one may yet be withdrawn, or the cursor has gone beyond it.
func (c *Cursor) Begin(s *Span) {
	var newest Span
	if n := len(c.spans); n > 0 {
		newest = *c.spans[n-1]
	}
	if newest.ID != s.Follows || newest.Awaits[coflow.Egress] || newest.To[0].Since(c.at[0]) < 0 || newest.To[1].Since(c.at[1]) < 0 {
		s.Follows = 0
	}
	for side := range s.From {
		s.From[side] = later(s.From[side], c.at[side])
		if newest.ID != 0 && (s.Follows != 0 || newest.To[side].Since(s.From[side]) > 0) {
			s.From[side] = newest.To[side]
		}
	}
	c.Restore(s)
}

// Restore adds a span that an earlier agent has saved. The oldest must come first.
func (c *Cursor) Restore(s *Span) {
	c.spans = append(c.spans, s)
	c.mendBounds()
}

// Settle fixes where a span begins. Its inbound bytes begin at the server's proposal, if that is the later. The span that it
// follows must be saved again too.
func (c *Cursor) Settle(s *Span, proposal Place) {
	if s.Awaits[coflow.Ingress] {
		s.From[coflow.Ingress] = later(s.From[coflow.Ingress], proposal)
	}
	s.Awaits = [2]bool{}
	c.mendBounds()
}

// Withdraw leaves a span no bytes, if the cursor has waited for it in both directions.
func (c *Cursor) Withdraw(s *Span) {
	if s.Awaits == [2]bool{true, true} {
		s.Ended, s.To = true, s.From
	}
	s.Awaits = [2]bool{}
}

// mendBounds puts the spans in order again after a beginning has moved on. It moves only bounds that the cursor has yet to pass.
func (c *Cursor) mendBounds() {
	const in = coflow.Ingress
	for i, s := range c.spans {
		if i > 0 {
			older := c.spans[i-1]
			s.From[in] = later(s.From[in], older.To[in])
			if s.Follows == older.ID {
				older.To[in] = s.From[in]
			}
		}
		if s.Ended {
			s.To[in] = later(s.To[in], s.From[in])
		}
	}
}

// A Payee takes the next n bytes of one direction. They are a span's, or the connection's own if that is nil.
type Payee func(owner *Span, side coflow.Side, n coflow.Bytes)

// Advance gives away the bytes that have passed, as far as their owners are known. If isOver, no more will pass.
func (c *Cursor) Advance(passed Places, isOver bool, pay Payee) {
	c.last, c.isOver = passed, isOver
	c.advanceSide(coflow.Egress, passed[coflow.Egress], pay)
	c.advanceSide(coflow.Ingress, passed[coflow.Ingress], pay)
}

func (c *Cursor) advanceSide(side coflow.Side, passed Place, pay Payee) {
	for _, s := range c.spans {
		c.assign(side, earlier(passed, s.From[side]), nil, pay)
		switch {
		case s.Awaits[side]:
			return
		case s.Ended:
			c.assign(side, earlier(passed, s.To[side]), s, pay)
		default:
			c.assign(side, passed, s, pay)
		}
	}
	c.assign(side, passed, nil, pay)
}

func (c *Cursor) assign(side coflow.Side, upTo Place, owner *Span, pay Payee) {
	if n := upTo.Since(c.at[side]); n > 0 {
		c.at[side] = upTo
		pay(owner, side, n)
	}
}

// Total is all that a span has been given in one direction, under any agent.
func (c *Cursor) Total(s *Span, side coflow.Side) coflow.Bytes {
	end := c.at[side]
	if s.Ended {
		end = earlier(end, s.To[side])
	}
	return max(end.Since(s.From[side]), 0)
}

// HasFixedEnd reports whether a span has ended, and no proposal can move that end.
func (c *Cursor) HasFixedEnd(s *Span) bool {
	return s.Ended && !slices.ContainsFunc(c.spans, func(other *Span) bool {
		return !other.IsSettled() && (other.ID <= s.ID || other.Follows == s.ID)
	})
}

// HasPassed reports whether a span has had all its bytes.
func (c *Cursor) HasPassed(s *Span) bool {
	for side, end := range s.To {
		if c.isOver {
			end = earlier(end, c.last[side])
		}
		if end.Since(c.at[side]) > 0 {
			return false
		}
	}
	return c.HasFixedEnd(s)
}

// Remove forgets a span. Any bytes of it that the cursor has yet to pass become the connection's own.
func (c *Cursor) Remove(s *Span) {
	c.spans = slices.DeleteFunc(c.spans, func(other *Span) bool { return other == s })
}
