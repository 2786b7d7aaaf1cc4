package inplace

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
)

// The kernel keeps a note of each claim until the claim's last byte has been read. An agent that restarts therefore
// holds the same coflows as its predecessor did, before it makes its first report.

// A savedClaim is the content of a note.
type savedClaim struct {
	claimTerms
	Slot   uint32
	Closed bool `json:",omitempty"`
}

// save writes or rewrites the claim's note.
func (cl *claim) save() error {
	s := cl.conn.service
	for cl.noteKey == 0 {
		s.lastNote++
		cl.noteKey = s.lastNote
	}
	text, _ := json.Marshal(savedClaim{claimTerms: cl.claimTerms, Slot: cl.conn.Number, Closed: cl.closed}) // Strings and numbers cannot fail.
	return s.kernel.SetNote(cl.noteKey, text)
}

func (cl *claim) unsave() {
	if cl.noteKey != 0 {
		cl.conn.service.kernel.DeleteNote(cl.noteKey)
		cl.noteKey = 0
	}
}

// restoreClaims takes over an earlier agent's claims. An old note is deleted only after the new one has been written,
// so an agent that dies in between may leave two for one claim.
func (s *Service) restoreClaims() {
	notes := s.kernel.Notes()
	var saved []savedClaim
	for key, text := range notes {
		s.lastNote = max(s.lastNote, key)
		var one savedClaim
		if json.Unmarshal(text, &one) == nil {
			saved = append(saved, one)
		}
	}
	slices.SortFunc(saved, func(a, b savedClaim) int { return cmp.Compare(a.Serial, b.Serial) })
	for _, one := range saved {
		if c := s.byNumber[one.Slot]; c != nil && one.Serial > c.serial {
			c.restore(one)
		}
	}
	for key := range notes {
		s.kernel.DeleteNote(key)
	}
}

// restore takes over one claim. The kernel goes on holding the connection meanwhile.
func (c *connection) restore(saved savedClaim) {
	c.granted = c.State().Sent
	c.requested = c.granted
	ticket, err := saved.read(trust.ReadTicket)
	var cl *claim
	if err == nil {
		cl, err = c.begin(saved.claimTerms, ticket)
	}
	if err != nil {
		c.reportEscape(err)
		return
	}
	cl.answer(nil)
	if saved.Closed {
		cl.close()
	}
	c.mode = clamp.Sending
	c.SetMode(c.mode)
	if c.interception == awaitingPeer {
		c.interception = intercepted
	}
}
