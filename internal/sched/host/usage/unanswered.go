package usage

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// Only a leader can say whether a coflow's count has some bytes or their receiver must bill them, and the receiver's agent may stop
// before it has heard one. So it saves such bytes, and the next agent asks. But a disk may be old: an agent may have had the answer
// since, and have acted on it.
//
// The invariant: saved bytes belong to an account, and they take effect only while the log has not passed that.
//
//   - Bytes that are to be billed raise a total of that very account, so it does no harm if two agents add them.
//   - If the count takes them, the next account is opened, and the host keeps the count from settling until the log has that.
//   - Every agent tells its first account, so that the log shows that a disk from before its time is old. No count from before its time
//     settles until the log has that.
//
// See journal/decisions/a-bill-outlives-its-agent.md.

// maxUnanswered bounds the coflows whose bytes an agent saves, since each save has them all.
const maxUnanswered = 256

// LateApplication is billed for the bytes of a registered coflow that its count does not have.
const LateApplication = "(after its coflow)"

// Unanswered are bytes that a host has received of a coflow whose count may have settled without them. If there are none, they
// have been billed, and the log may not know yet that the count lacks them.
type Unanswered struct {
	Life   coflow.Life
	Coflow coflow.ID
	Tenant coflow.Tenant
	Bytes  coflow.Bytes
}

// NoteUnanswered has the next agent know of some bytes, in place of those that it was to know of their coflow.
func (b *Book) NoteUnanswered(u Unanswered) {
	was, known := b.unanswered[u.Coflow]
	if was == u || !known && len(b.unanswered) >= maxUnanswered {
		return
	}
	b.unanswered[u.Coflow] = u
	b.saveSoon()
}

// HasUnanswered reports whether this agent has anything of a coflow for the next.
func (b *Book) HasUnanswered(id coflow.ID) bool {
	_, known := b.unanswered[id]
	return known
}

// ForgetBilled says that the log knows what a coflow's count lacks.
func (b *Book) ForgetBilled(id coflow.ID) {
	if u, known := b.unanswered[id]; known && u.Bytes == 0 {
		delete(b.unanswered, id)
		b.version++
	}
}

// Unanswered returns the coflows that have some, of this agent or of earlier ones.
func (b *Book) Unanswered() (ids []coflow.ID) {
	for id := range b.unanswered {
		ids = append(ids, id)
	}
	for _, a := range b.earlier {
		for _, u := range a.Unanswered {
			ids = append(ids, u.Coflow)
		}
	}
	slices.Sort(ids)
	return ids
}

// AnswerInherited takes a leader's word on the bytes that earlier agents have left of a coflow, and reports whether there were any.
func (b *Book) AnswerInherited(id coflow.ID, billed bool) (found bool) {
	for i := range b.earlier {
		a := &b.earlier[i]
		at := slices.IndexFunc(a.Unanswered, func(u Unanswered) bool { return u.Coflow == id })
		if at < 0 {
			continue
		}
		if u := a.Unanswered[at]; billed && u.Bytes > 0 { // A Saved may share the old lists.
			a.Used = add(slices.Clone(a.Used), wire.Used{Tenant: u.Tenant, Application: LateApplication, Branch: b.forks.OfTenant(u.Tenant), Bytes: u.Bytes})
		}
		a.Unanswered = slices.Concat(a.Unanswered[:at], a.Unanswered[at+1:])
		found = true
		b.version++
	}
	return found
}

// Counted says that a coflow's count takes all its bytes so far. It must not settle until HasLogged holds for the result, unless that is 0.
func (b *Book) Counted(id coflow.ID) (account uint64) {
	if !b.AnswerInherited(id, false) && !b.HasUnanswered(id) {
		return 0
	}
	delete(b.unanswered, id)
	b.ForgetOffsets(func(key coflow.FlowKey) bool { return key.Coflow == id })
	b.awaited = b.open.Number + 1
	b.version++
	return b.awaited
}

func (b *Book) saveSoon() {
	b.version++
	b.pressing = b.version
}

// HasPressing reports whether unanswered bytes have changed since some version. They are saved as soon as watermarks are.
func (b *Book) HasPressing(since uint64) bool { return b.pressing > since }

func (b *Book) sortedUnanswered() []Unanswered {
	return slices.SortedFunc(maps.Values(b.unanswered), func(a, b Unanswered) int { return cmp.Compare(a.Coflow, b.Coflow) })
}
