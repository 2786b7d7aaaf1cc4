# AB3: A wait for a lost ticket blamed the leader

2027-01-09

**Found by.** An independent tester, on real processes.

**How it showed.** A home gave a provisional ticket while it was cut off, and rebooted. On another host, every `/v1/wait` said `no_coordinator`, with a healthy leader.

**Cause.** The leader holds a call about an unredeemed ticket for 2.4 s. The agent gave its wait 2 s and a look-up 1 s, so it never heard the answer.

**Fix.** The agent makes one call, and leaves the 2 s to the leader.

**Test.** `TestAWaitForALostTicketSaysSo` in `homes`.
