# Counts in place were too high and too low (T11)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** A coflow counted 65,160 bytes when TCP had sent 15,680. Another counted none of the 2 MB that had moved at the kernel's floor.

**Cause.** Grants were counted. TCP may leave them unused, and the floor needs none.

**Fix.** The receiver counts what its TCP has received, as far as the sender has announced those bytes for the claim. A flow past which bytes have moved at the floor is replaced by one that begins after them.
The kernel keeps how far each claim has been counted, and the agent's total, so a successor counts no byte twice and reports what its predecessor could not.

**Cost.** The header, the notes and the slots have changed. Bytes at the floor are counted only when both agents are back.

**Tests,** in `internal/agent/inplace`. `TestACountInPlaceIsNeverMoreThanWasSent`, `TestACountInPlaceIsAtLeastWhatWasDelivered` and `TestBytesAtTheKernelsFloorAreCounted`. `TestTheFloorNeverInflatesTheCount` now demands the exact count.
