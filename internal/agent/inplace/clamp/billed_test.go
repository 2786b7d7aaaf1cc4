package clamp

import "testing"

func TestAKillLeavesTheBillsAndTheBookOfOneRound(t *testing.T) {
	k := &Kernel{accounts: make([]account, 1), book: new(book)}
	c := &Conn{kernel: k, slot: new(bpfSlot)}
	expectAfterKill := func(want Bill, text string) {
		t.Helper()
		k.accounts[0].rollBack(k.book.round.Load())
		if c.Bill() != want || string(k.Book()) != text {
			t.Fatalf("the next agent finds %+v and %q, want %+v and %q", c.Bill(), k.Book(), want, text)
		}
	}
	c.SetBill(Bill{Settled: 1})
	expectAfterKill(Bill{}, "")
	c.SetBill(Bill{Settled: 2})
	k.CommitBills([]byte("two"))
	c.SetBill(Bill{Settled: 3})
	c.SetBill(Bill{Settled: 4})
	expectAfterKill(Bill{Settled: 2}, "two")
	k.CommitBills([]byte("still two"))
	expectAfterKill(Bill{Settled: 2}, "still two")
	c.slot.Generation++
	expectAfterKill(Bill{}, "still two")
}
