# A write fell between a look and a reset (K100, in part)

2027-01-06

**Found by.** The author of [K93's fix](a-client-wrote-on-after-its-server-had-closed.md), by reading, and then a tester of it.

**How it showed.** The server or the pool of a pooled connection had closed. Its client wrote just after the agent's last look at the socket, and before the reset. The write succeeded, nobody read it, and the coflow completed.

**Cause.** Linux has no call that both looks and resets, and a reset wipes a socket's count of bytes.

**Fix.** A socket keeps its count of *dropped* segments. So before it looks, the agent has its socket drop each segment with bytes. A segment may also cross the reset, and find no socket.
For those the agent listens on the same port for a moment, with the same filter. It then resets, waits until the client's socket has gone, and reads both counts. A drop fails the coflow.
A write that is under way holds the reset back until it has sent its bytes, so each write either fails or is counted. A segment from another port is not counted. Nor is a bare FIN or ACK, [unless it meets the reset itself](a-close-passed-for-a-last-write.md) (K153).

In a test that aims at that moment, about 300 of 2,000 tries lost a write before. Now none of 300,000 did.

**What was rejected.**

- A filter alone. The client's write succeeds whether or not the agent receives it.
- A close in place of the reset, and a wait for the client's own. The client would see a clean end where a reset is promised, and one that keeps an idle socket would hold its coflow open for ever.
- Dropping by hop limit, which takes no capability. It also counts a FIN, and a program often closes its pool and its connections together.

**What is left (K100).** Bytes that the client's kernel holds back, as under `TCP_CORK` or `MSG_MORE`, make no segment. The look sees them, but those that follow it die with the client's socket, whose counts nobody can read afterwards.
An agent also does without the trap if it may not filter its sockets, or if another program has taken the port. The owner's offset still tells of such a write, if it follows within 200 ms.

**Cost.** A dozen system calls and a second socket for a moment, for each connection that ends in this way. A write in that moment fails the coflow even if an unread order had put it in a later one.

**Tests.** In `internal/agent/tunnel`: `TestAWriteThatMeetsAResetIsSeenOrFails` and `TestAnEndThatMeetsAResetIsNoWrite`. `TestACorkedWriteThatMeetsAResetIsSeenOrFails` shows what is left.
