# A stranger's hellos kept members apart (X90)

2027-01-05

**Found by.** An independent reader.

**How it showed.** An independent reader attacked [X86's fix](replayed-hellos-took-a-nodes-time.md), on nodes with one thread. With 600 replayed hellos at a time on each members' port, a failover took 8 s. With 3,000 at an agent, a new link to it took 3.2 s.

**Cause.** Handshakes were paced in the order of their arrival, so a node waited behind the stranger's whole queue. A member gives a dial up after half a second, and then starts again at the back.

**Fix.** Addresses get the turns in rotation. The listener takes connections out of the kernel's backlog, where nobody can see whose they are, and keeps back only those of an address that has a hello waiting. The failover then took 0.2 to 0.4 s, and the link 0.1 s.

**Cost.** During a flood a port holds up to 4,096 more open files, or twice that for very many addresses. Connections beyond those are closed, where the kernel had let them try again.

**Left.** A flood from the node's own address, or on the agents' port, is X92 in the [README](../../measurements/changes-and-issues-of-release-0.2.0.md#known-issues).

**Tests.** `TestAStrangersHellosHoldUpNoOtherAddress` and `TestACrowdIsAnsweredAtTheFullPace` in `internal/net/connlimit`.
