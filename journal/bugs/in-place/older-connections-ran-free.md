# Connections that were older than the first agent ran free (T352)

2027-01-09

**Found by.** An independent reader, from the code.

**How it showed.** A connection to a listed port that opened at boot, before the agent, ran unscheduled for its whole life. Nothing counted it.

**Cause.** The kernel intercepts only handshakes.

**Fix.** An agent that finds no pins lists the host's sockets, takes up those that it would have intercepted, and logs and counts them as escapes. A socket counts as a client's if its port has no listener.
`doctor` still passes, or it would fail whenever the setting is first turned on.

**What is left.** Bytes move freely until the agent has started, since a kernel that has just booted has none of its programs. A pod's earlier connections are still left alone.

**Test.** `TestAConnectionThatIsOlderThanTheFirstAgentIsTakenUp`.
