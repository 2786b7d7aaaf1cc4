# A late reset passed for a program out of sight

2027-01-09

**Found by.** A developer, when `TestAProgramThatClosesWithBytesUnreadBreaksItsConnection` failed once on an overloaded machine.

**How it showed.** A server closed with a byte unread. Its connection ended as `unconfirmed`, and not as `target_failed`.

**Cause,** by reading, since we could not repeat it. The kernel drops a socket before it sends the reset. The agent gave up after two looks, which can be 30 µs apart, and a processor can be taken away for far longer.

**Fix.** If a socket that was in sight has vanished, the agent waits a second for its reset. The verdict on one that the kernel has forgotten is that much later.

**Test.** Only the one above, which shows it rarely.
