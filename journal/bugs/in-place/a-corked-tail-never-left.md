# A corked tail never left (K94)

2027-01-06

**Found by.** A tester of the clients.

**How it showed.** A program sets `TCP_CORK` on a claimed connection, and writes. Linux sends the last, partial segment after 200 ms. In place it left only when the program uncorked or closed, so a request could wait for ever on an idle port.

**Cause.** That segment leaves when TCP's persist timer runs out, and every ACK restarts the timer. The agent injected an ACK at each sweep, every 10 ms, since the connection had bytes that it was allowed to send. Each grant for a further small write did the same.

**Fix.** Once three sweeps have failed to move a tail of less than a segment, neither sweeps nor grants inject an ACK for 350 ms. The pause doubles each time, in case the timer is longer. It ends as soon as TCP sends, or has a whole segment.

**Cost.** A corked tail leaves about 30 ms later than without the agent. If the program adds a little to it during a pause and then uncorks, it may still wait for the timer.

**Test.** `TestACorkedTailLeavesInPlace` in `internal/agent/inplace`.
