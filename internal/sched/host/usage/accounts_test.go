package usage

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func balance(agent, number uint64, sum coflow.Bytes) wire.Balance {
	return wire.Balance{AccountName: wire.AccountName{Agent: agent, Number: number}, Sum: sum, Known: true}
}

// OG4
func TestADrainWaitsForItsBytesButNotForALaterTrickle(t *testing.T) {
	b := NewBook(7)
	for i, step := range []struct {
		logged   wire.Balance
		report   wire.Report
		confirms bool
	}{
		{balance(0, 0, 0), wire.Report{Busy: 1}, false},
		{balance(0, 0, 0), wire.Report{}, false},
		{balance(7, 1, 1), wire.Report{}, false},
		{balance(7, 1, 2), wire.Report{}, true},
		{balance(7, 1, 2), wire.Report{}, true},
	} {
		b.Hear(step.logged)
		b.AddUsed(0, "trickle", 1)
		r := step.report
		r.Draining = true
		b.SettleDrain(&r, true)
		if told := r.Statement.Accounts; r.Draining != step.confirms || len(told) != 1 || told[0].Sum() != coflow.Bytes(i+1) {
			t.Errorf("report %d has %v, and confirms the drain: %t", i, told, r.Draining)
		}
	}
}

// The first agent dies just after it has told its empty account. The second bills some bytes, and hears no leader.
func TestBillsOutliveAnAgentThatToldOnlyAnEmptyAccount(t *testing.T) {
	const earlier = 9
	first := NewBook(1)
	first.Restore(Kept{Saved: Saved{After: earlier}})
	kept := first.Keep()
	first.Hear(balance(earlier, 1, 0))
	if first.Version() != kept.Version { // A kernel takes each version before the next report.
		kept = first.Keep()
	}
	sent := first.Statement().Accounts[0]

	second := NewBook(2)
	second.Restore(kept)
	second.AddUsed(0, "unheard", 1000)

	third := NewBook(3)
	third.Restore(second.Keep())
	third.Hear(balance(sent.Agent, sent.Number, 0))
	if told := third.Statement().Accounts; len(told) != 2 || told[0].Sum() != 0 || told[1].Sum() != 1000 {
		t.Errorf("the report has %+v, and 1000 bytes are unbilled", told)
	}
}

func TestAStatementStaysShortHoweverManyApplicationsComeAndGo(t *testing.T) {
	b := NewBook(7)
	b.Hear(balance(0, 0, 0))
	for i := range rune(1000) {
		b.AddUsed(0, string(i), 1)
		told := b.Statement().Accounts
		last := told[len(told)-1]
		if len(told) > 2 || len(told[0].Used) > longAccount {
			t.Fatalf("after %d applications the statement has %v", i, told)
		}
		b.Hear(balance(7, last.Number, last.Sum()))
	}
}
