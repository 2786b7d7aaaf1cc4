# A socket that was bound to its interface escaped (T4)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** `curl --interface eth0` ran at 63 times the port's capacity, and nothing counted the escape. Binding after a claim also completed the coflow.

**Cause.** The agent looked the socket up as if from loopback, missed it, and took it for closed.

**Fix.** It looks from the connection's interface. And a lookup that fails no longer ends a connection: only [the socket's own end](the-end-of-a-socket-went-unseen.md) does.

**Cost.** None.

**Tests,** in `internal/agent/inplace`. `TestASocketThatIsBoundToItsInterfaceIsScheduled`.
