# A forgotten handshake left no trace (T190)

2027-01-06

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** The author of [K95's fix](a-port-closed-on-a-handshake.md).

**How it showed.** A client with `TCP_QUICKACK=0` wrote, half-closed and reset, and its coflow completed without the bytes. So did the coflow of a client that wrote twice and closed while its port was flooded:
the port had answered with a SYN cookie, dropped the first write for its full backlog, and answered the second with a reset.

**Cause.** A port that closes asks the kernel for its handshakes. The kernel has none that it has answered with a cookie, or that has been reset.

**Fix.** The program that guards a port on the loopback interface notes each SYN of the owner's, and counts the first answer to it. A port that closes compares that count with the connections that it has accepted, leaving out other users'.
If one is missing it waits for 5 s, as for any handshake, and then counts a broken connection. A port that is open to any user is now guarded too, with all users as its owner.

A count of SYNs would have failed sound coflows, since a client repeats its SYN while the backlog is full, and may give up unanswered. So would a plain count of answers, which are repeated too.
The notes have a fixed room. One that is pushed out is not counted again, so a flood can fail nobody's coflow.

**Cost.** Two look-ups in the kernel for each handshake at a port, one for any other answer to a SYN on the loopback interface, and a table of 16,384 notes.
An owner's client that resets in its handshake now counts as broken even if it wrote nothing, and its port takes 5 s to close.

**What is left.** T190 [stays open](../../measurements/changes-and-issues-of-release-0.2.0.md#known-issues) for an agent that cannot attach the program, and for one that is killed before the port closes, since its survivor has no count.
It also stays open at a port of IPv6 that gets [a connection with an extension header](../tests/another-connection-hid-a-handshake.md) (T250).
The listener's own count of dropped segments needs no capability. But it also rises for a stranger, and for each segment that is repeated and gets in later.

**Test.** `TestAHandshakeThatItsClientResetsFailsItsCoflow`, `TestACookiesHandshakeIsNotMissedByAPortThatCloses` and `TestRepeatedHandshakesFailNoCoflow` in `internal/agent/tunnel`. `TestAHandshakeThatItsClientResetsOutlivesItsAgent` shows what is left.
