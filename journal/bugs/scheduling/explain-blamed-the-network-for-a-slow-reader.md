# In place, `explain` blamed the network for a slow reader (OE2)

2027-01-09

**Found by.** An independent tester, with no fault.

**How it showed.** A server stopped reading, and `explain` said that its agent was down or cut off. For a slow reader it said that, or blamed the sender.

**Cause.** A flow counted as stalled only when the agent's own window was shut. In place TCP's is. [The fix of OC8](explain-blamed-a-sender-for-a-cut.md) then took waiting bytes with no stall for a cut.

**Fix.** A receiver also reports a stall if bytes have lain unread for 0.1 s, and their sender has more that it has not sent. Bytes behind a gap do not count, nor do unread ones that hold nobody back. Scheduling does not change.

**Test.** `TestExplainBlamesAReaderOnlyIfItHoldsItsSenderBack` in `agent/inplace`.
