package inplace

import (
	"encoding/json"
	"math"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

// While a claim has its note, the next agent can count its bytes again. A short claim is over long before its watermarks are saved
// or reported. So its note stays, with only those in it, until
// they are saved and a leader has answered for them.
//
// The agent's lock guards all of this. See journal/bugs/counts/a-kill-took-a-finished-claims-count.md.

// mostCountNotes bounds those that pile up with no leader, or a disk that hangs. The oldest then go.
const mostCountNotes = 4096

// A lastCount is a watermark as the core was last told it.
type lastCount struct {
	Number coflow.FlowID // It is 0 if the bytes are not counted.
	To     coflow.Host
	Bytes  coflow.Bytes
	Final  bool `json:",omitempty"`
	// IsUpload is false for the bytes that an agent of protocol 14 has counted. See host.InPlaceMark.IsFormer.
	IsUpload bool `json:",omitempty"`
}

// A countNote is a note that has outlived its claim.
type countNote struct {
	key uint32
	at  coflow.Time
}

// leaveLastCounts reports whether it has replaced the claim's note.
func (cl *claim) leaveLastCounts() bool {
	const noSlot = math.MaxUint32 // An earlier release deletes such a note.
	s, out, in := cl.conn.service, cl.told[coflow.Egress], cl.told[coflow.Ingress]
	if out.Bytes+in.Bytes == 0 {
		return false
	}
	text, _ := json.Marshal(struct { // This is the part of a savedClaim that it needs. Strings and numbers cannot fail.
		Ticket     string
		Slot       uint32
		LastCounts [2]lastCount
	}{cl.Ticket, noSlot, [2]lastCount{
		coflow.Egress:  {out.Number, cl.Peer, out.Bytes, out.Final, !out.IsFormer},
		coflow.Ingress: {in.Number, s.node.Self.Number, in.Bytes, in.Final, false},
	}})
	if s.kernel.SetNote(cl.noteKey, text) != nil {
		return false
	}
	s.countNotes = append(s.countNotes, countNote{cl.noteKey, s.locked.Now()})
	return true
}

func (s *Service) restoreLastCounts(key uint32, saved savedClaim) {
	if ticket, err := saved.read(trust.ReadTicket); err == nil {
		s.locked.Core().Counts.MayBeUnnamed(s.locked.Now(), ticket)
		for side, m := range saved.LastCounts {
			mark := host.InPlaceMark{Number: m.Number, Side: coflow.Side(side), Peer: m.To, Bytes: m.Bytes, Final: m.Final, IsFormer: !m.IsUpload}
			s.locked.Core().Counts.MovedInPlace(s.locked.Now(), ticket, mark, 0)
		}
	}
	s.countNotes = append(s.countNotes, countNote{key, s.locked.Now()})
}

func (s *Service) dropCountNotes() {
	for len(s.countNotes) > 0 {
		oldest := s.countNotes[0]
		if len(s.countNotes) <= mostCountNotes && !(s.locked.HasSavedCounts(oldest.at) && s.locked.Core().Coflows.IsAnswered(oldest.at)) {
			return
		}
		s.kernel.DeleteNote(oldest.key)
		s.countNotes = s.countNotes[1:]
	}
}
