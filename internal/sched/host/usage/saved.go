package usage

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// Saved is what the next agent must have. Of two, only the one with the higher version counts.
type Saved struct {
	Version  uint64
	After    uint64    // the agent of the last account that the log was known to have
	Accounts []Account `json:"Batches"` // Protocol 14 called them so.
	Offsets  []Offset  `json:",omitempty"`
}

// Kept is Saved for a store that takes each version before the next report, and so is never behind the log.
type Kept struct {
	Saved
	// Unnamed are the totals of an agent that has had no lease. It has told nobody, so the next may take them as its own.
	Unnamed []wire.Used
	// DoubtsEarlier says that some bytes may be in no record.
	DoubtsEarlier bool
}

// Version rises whenever the result of Save changes.
func (b *Book) Version() uint64 { return b.version }

// Save has even an empty account once that may be told. The next agent would otherwise find a stranger in the log, and take its book for old.
func (b *Book) Save() Saved { return b.saveWith(b.copyOfOpen()) }

func (b *Book) saveWith(open wire.Account) Saved {
	saved := Saved{Version: b.version, After: b.after, Accounts: slices.Clone(b.earlier), Offsets: b.sortedOffsets()}
	if (b.balance.Known || len(open.Used)+len(b.unanswered) > 0) && len(b.earlier) < maxAccounts {
		saved.Accounts = append(saved.Accounts, Account{open, b.sortedUnanswered()})
	}
	return saved
}

// Keep is Save for such a store.
func (b *Book) Keep() Kept {
	kept, open := Kept{DoubtsEarlier: len(b.unanswered) >= maxUnanswered || b.HasTooManyOffsets()}, b.copyOfOpen()
	if b.balance.Known {
		kept.DoubtsEarlier = kept.DoubtsEarlier || len(b.earlier) >= maxAccounts
	} else {
		kept.Unnamed, open.Used = open.Used, nil
		kept.DoubtsEarlier = kept.DoubtsEarlier || !open.Follows || len(b.earlier) >= maxAccounts && len(b.unanswered) > 0
	}
	kept.Saved = b.saveWith(open)
	return kept
}

// Restore takes over what an earlier agent has left, unless the book has a later version.
func (b *Book) Restore(kept Kept) {
	if kept.Version < b.version {
		b.isOutdated = kept.After != b.after
		return
	}
	b.after, b.earlier = kept.After, slices.Clone(kept.Accounts)
	b.restoreOffsets(kept.Offsets)
	for _, u := range kept.Unnamed {
		b.addToOpen(u)
	}
	b.version = kept.Version
}

// DoubtEarlierAgent says whether the host's last agent may have taken bytes with it that are not in what was last restored.
// That is presumed until it is denied.
func (b *Book) DoubtEarlierAgent(doubts bool) {
	b.isLatest = !doubts && !b.isOutdated
	b.open.Follows = b.isLatest
}
