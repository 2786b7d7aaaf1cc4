# A close passed for a last write (K153, in part)

2027-01-06

**Found by.** A tester of [K100's fix](a-write-fell-between-a-look-and-a-reset.md).

**How it showed.** An owner closed its pool, and about a millisecond later its client's socket. Everything had been read, but the coflow failed with "it wrote more after its pool had given the connection up": 2 of 2,416 aimed tries.

**Cause.** There were two.

1. The kernel counts a FIN as a byte, and only a socket's state tells whether to take that off. It gives the state and the counts at different moments, so a FIN between them passed for a byte.
2. A FIN that reaches the agent's socket while that is being reset is dropped. It then shows in the count of drops by which the agent detects a late write.

**Fix.** For the first, the agent believes a count only if a second look shows the same state. The tester's case then failed none of 1,974 tries. In a test that aims more closely, 18 false failures in 2,000 became 6.

**What is left (K153).** A trace showed that all the rest have the second cause. The kernel keeps one count for all drops. Taking off the segments that passed the filter was considered and not built:
the reset wipes their count at an unknown moment, and a kernel that does not count such a drop would then hide a real write. A false failure is the lesser harm.

**Cost.** One more system call for each look at the agent's own socket.

**Tests.** In `internal/agent/tunnel`: `TestAFINIsNeverCountedAsAByte`. `TestACloseAtTheMomentOfAResetIsNoWrite` shows what is left.
