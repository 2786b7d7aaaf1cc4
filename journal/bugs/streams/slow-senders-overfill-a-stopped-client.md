# Slow senders overfill a stopped client (U18)

2027-01-09

**Found by.** A reader who listed what the journal already knew.

**How it shows.** An agent hangs up on a client that stands still, and its flows end in errors. Nobody has seen that on a real cluster.

**Cause.** [Credit that has expired](../../decisions/gathering-messages.md#credit-that-had-expired) is still honoured, and is bounded only for each sender. Together they can exceed the 96 MB that a client may queue.

**Still open.** No fix was built. One bound for all senders would let a few stopped ones shut the port.

**Test.** `TestSlowSendersHoldNoMoreCreditThanAClientMayQueue` is expected to fail.
