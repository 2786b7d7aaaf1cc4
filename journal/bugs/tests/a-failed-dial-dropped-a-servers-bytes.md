# A pool's failed dial dropped a server's bytes (T251)

2027-01-06

**Found by.** A tester of [K133's fix](../tunnels/a-pool-dropped-bytes-that-no-client-took.md).

**How it showed.** A server hands each connection an item, and its backlog was full for a moment. The exit's agent was paused while its dial for a pool got in, and the server wrote.
Either the pause outlasted the dial's 5 s, or the server reset after its write. The `open` was `broken`, nobody read the item, and the coflow completed.

**Cause.** The exit looked for a server's bytes only after a dial that had succeeded.

**Fix.** Before an exit gives up a pool's dial, it looks into the dial's socket. If a byte is there, or if the dial has ended with a reset, it counts a broken connection. A dial that is refused or unanswered still counts for nothing.

**Cost.** A server that resets a connection before the exit has noticed it fails the coflow even if it wrote nothing, as it does through a tunnel. Go's dialer has closed the socket by then, so nothing shows what it held.

**What is left.** [K133](../../measurements/changes-and-issues-of-release-0.2.0.md#known-issues) covers a byte that arrives between the look and the close, and a seal that overtakes the exit's report.
By reading, it also covers a server that writes and resets just after the dial has succeeded: the exit trusts no count of a socket that has been reset, since that may include a FIN.

**Test.** `TestWhatAServerWroteToAFailedDialFailsItsCoflow` and `TestAPoolsDialThatReachesNoServerFailsNoCoflow` in `internal/agent/tunnel`.
