package inplace

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// The kernel keeps a note of each claim until the claim's last byte has been read. An agent that restarts therefore
// holds the same coflows as its predecessor did, before it makes its first report.

// A savedClaim is the content of a note.
type savedClaim struct {
	claimTerms
	claimProgress
	Slot   uint32
	Closed bool   `json:",omitempty"`
	Loss   string `json:",omitempty"` // A note with a loss has outlived its claim, and stands for the claim's coflow.

	LastCounts []lastCount `json:",omitempty"` // So has one with these. See lastcounts.go.
}

// save writes or rewrites the claim's note.
func (cl *claim) save() error { return cl.saveAs(cl.closed) }

func (cl *claim) saveAs(closed bool) error {
	s := cl.conn.service
	if cl.noteKey == 0 {
		cl.noteKey = s.newNoteKey()
	}
	text, _ := json.Marshal(savedClaim{claimTerms: cl.claimTerms, claimProgress: cl.claimProgress, Slot: cl.conn.Number, Closed: closed}) // Strings and numbers cannot fail.
	return s.kernel.SetNote(cl.noteKey, text)
}

func (s *Service) newNoteKey() uint32 {
	s.lastNote = max(s.lastNote+1, 1)
	return s.lastNote
}

// saveLoss keeps a coflow's first loss until that coflow ends. The claim's own note goes now, and this agent may die
// before it has told anyone.
func (cl *claim) saveLoss(reason string) {
	const longest = 200
	s := cl.conn.service
	id := cl.ticket.Coflow
	if !cl.isJudged() || s.lossNotes[id] != 0 || cl.coflowState().Ended() {
		return
	}
	s.lossNotes[id] = s.newNoteKey()
	text, _ := json.Marshal(savedClaim{claimTerms: claimTerms{membership: cl.membership}, Loss: reason[:min(len(reason), longest)]})
	_ = s.kernel.SetNote(s.lossNotes[id], text) // The core saves and reports the loss too.
}

func (s *Service) restoreLoss(key uint32, saved savedClaim) {
	ticket, err := saved.read(trust.ReadTicket)
	if err != nil {
		s.kernel.DeleteNote(key)
		return
	}
	s.lossNotes[ticket.Coflow] = key
	s.locked.Core().Connections.Lose(s.locked.Now(), ticket, saved.Loss)
}

func (s *Service) unsaveLoss(id coflow.ID) {
	if key := s.lossNotes[id]; key != 0 {
		s.kernel.DeleteNote(key)
		delete(s.lossNotes, id)
	}
}

func (cl *claim) unsave() {
	cl.dropSpan()
	if cl.noteKey != 0 && !cl.leaveLastCounts() {
		cl.conn.service.kernel.DeleteNote(cl.noteKey)
	}
	cl.noteKey = 0
}

// restoreClaims takes over an earlier agent's claims, each with its note.
func (s *Service) restoreClaims() {
	s.cutOff = map[claimName]error{}
	saved := map[uint32]savedClaim{}
	for key, text := range s.kernel.Notes() {
		s.lastNote = max(s.lastNote, key)
		var one savedClaim
		if json.Unmarshal(text, &one) == nil {
			saved[key] = one
		}
	}
	bySerial := func(a, b uint32) int { return cmp.Compare(saved[a].Serial, saved[b].Serial) }
	for _, key := range slices.SortedFunc(maps.Keys(saved), bySerial) {
		switch c := s.byNumber[saved[key].Slot]; {
		case saved[key].Loss != "":
			s.restoreLoss(key, saved[key])
		case saved[key].LastCounts != nil:
			s.restoreLastCounts(key, saved[key])
		case c != nil:
			c.restore(key, saved[key])
		default:
			s.kernel.DeleteNote(key)
		}
	}
}

// restore takes over one claim. The kernel goes on holding the connection meanwhile.
func (c *connection) restore(key uint32, saved savedClaim) {
	if old := c.current(); old != nil && !saved.Closed {
		old.close()
	}
	ticket, err := saved.read(trust.ReadTicket)
	if saved.Ours && !saved.Established && !saved.Promised && !ticket.Coflow.Standing() { // Its program was never told yes, and may claim again.
		c.service.kernel.DeleteNote(key)
		return
	}
	if err != nil {
		c.service.locked.Core().Book().NoteLoss()
		c.service.kernel.DeleteNote(key)
		c.reportEscape(err)
		return
	}
	cl := c.add(saved.claimTerms, ticket)
	if cl.Ours {
		c.service.locked.Core().Connections.Begin(c.service.locked.Now(), cl.counted)
	}
	cl.noteKey = key
	cl.claimProgress = saved.claimProgress
	cl.convertFormerCounts(saved.Closed)
	if cl.Span != nil {
		c.openCursor(cl.Span.From).Restore(cl.Span)
		c.service.locked.Core().Counts.MayBeUnnamed(c.service.locked.Now(), ticket)
		cl.countsAgain = true
	}
	cl.answer(nil)
	if c.State().Has(clamp.Gone) && c.IsCutOff() {
		c.service.cutOff[cl.name()] = errSocketLost
	} else if c.IsOutOfSight() {
		c.service.cutOff[cl.name()] = errSocketUnseen
	}
	if saved.Closed {
		cl.sender = &sender{claim: cl, awaits: true, stage: draining}
	} else {
		cl.setClosed(false)
		cl.start()
		c.mustReset = c.mustReset || c.service.checkClearText(cl.membership, c.Tuple) != nil // The setting is newer than the claim.
	}
	if label, _, isNew := c.NewLabel(); isNew && !cl.Ours && label == cl.Label {
		c.TakeLabel(label)
	}
	c.serial = max(c.serial, cl.Serial)
	c.mode = clamp.Sending
	c.SetMode(c.mode)
	if c.interception == awaitingPeer {
		c.interception = intercepted
	}
}
