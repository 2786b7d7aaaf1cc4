# Another connection hid a handshake (T250)

2027-01-06

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** A tester of [T190's fix](../tunnels/a-forgotten-handshake-left-no-trace.md).

**How it showed.** A client wrote and reset in its handshake, and its coflow completed, although the agent had its capabilities and was not killed. There were two ways.
The port answered with SYN cookies, and another user had connected and reset before the agent accepted. Or the port was of IPv6, and that client or an earlier one had an extension header.

**Cause.** A port compares two totals: the owner's SYNs that it has answered, and the connections that have arrived. Each arrival that is missing from the first hides one lost handshake.
A cookie saves no SYN, so the agent could not tell that the empty connection was another user's, and took it for the owner's. And the kernel's program does not look behind an extension header.

**Fix.** A connection that had a cookie, and has ended with no byte and no known user, is taken for another user's if one has called the port.

**Cost.** If that connection was the owner's after all, its port takes 5 s to close and counts it as broken. That needs a flooded port and another user's call.

**What is left.** Extension headers, as part of [T190](../../measurements/changes-and-issues-of-release-0.2.0.md#known-issues). The program and the reader of saved SYNs would both have to walk the chain of headers, which has not been tried.
Ports are of IPv6 only if `listen_tunnel_api` is, and a program must ask for such a header.
By reading, another user's empty connection can also still hide a handshake if its note has been pushed out of the table of 16,384, which takes calls to about a thousand ports while it waits.

**Test.** `TestAStrangersCookieHidesNoHandshake` in `internal/agent/tunnel`. `TestAHandshakeWithAnExtensionHeaderIsNotMissed` shows what is left.
