# Connections that were older than the first agent ran free (T352, RF2)

2027-01-09

**Found by.** An independent reader, from the code.

**How it showed.** A connection to a listed port that opened at boot, before the agent, ran unscheduled for its whole life. Nothing counted it.

**Cause.** The kernel intercepts only handshakes.

**Fix.** An agent that finds no pins lists the host's sockets, takes up those that it would have intercepted, and logs and counts them as escapes. A socket counts as a client's if its port has no listener, and [it was not accepted](a-server-claimed-an-older-connection.md).
`doctor` still passes, or it would fail whenever the setting is first turned on.
At first it also took connections that opened during the listing, and so counted them twice. `TestWhatCannotBeHeldIsLeftAloneAndCounted` showed that in CI. It now skips all that the kernel has told of.

**What is left.** Bytes move freely until the agent has started, since a kernel that has just booted has none of its programs. A pod's earlier connections are still left alone.
An independent tester found that half-closed ones were too, which is mended, and so are those to a host's other address, which is open (RF2). Nothing has kept the name in their handshakes.

**Tests.** `TestAConnectionThatIsOlderThanTheFirstAgentIsTakenUp`. `TestAnOlderConnectionToAHostsOtherAddressIsTakenUp` is expected to fail.
