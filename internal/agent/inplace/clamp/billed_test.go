package clamp

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/cursor"
)

func TestAKillLeavesTheBillsAndTheBookOfOneRound(t *testing.T) {
	k := &Kernel{cursors: make([]account[cursor.Places], 1), book: new(book)}
	c := &Conn{kernel: k, slot: &bpfSlot{Generation: 1}}
	expectAfterKill := func(want cursor.Places, text string) {
		t.Helper()
		k.cursors[0].rollBack(k.book.round.Load())
		if at, _ := c.KeptCursor(); at != want || string(k.Book()) != text {
			t.Fatalf("the next agent finds %+v and %q, want %+v and %q", at, k.Book(), want, text)
		}
	}
	c.KeepCursor(cursor.Places{{Seq: 1}})
	expectAfterKill(cursor.Places{}, "")
	c.KeepCursor(cursor.Places{{Seq: 2}})
	k.CommitBills([]byte("two"))
	c.KeepCursor(cursor.Places{{Seq: 3}})
	c.KeepCursor(cursor.Places{{Seq: 4}})
	expectAfterKill(cursor.Places{{Seq: 2}}, "two")
	k.CommitBills([]byte("still two"))
	expectAfterKill(cursor.Places{{Seq: 2}}, "still two")
	c.slot.Generation++
	expectAfterKill(cursor.Places{}, "still two")
}
