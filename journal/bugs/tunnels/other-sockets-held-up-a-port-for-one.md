# Other sockets held up a port for one connection (K111)

2027-01-06

**Found by.** A tester of the fixes to sockets.

**How it showed.** Python, Go and Spark connect through `once` ports. Since [K95's fix](a-port-closed-on-a-handshake.md), each such connection was slower the more sockets the host had, of any user and at any address.
These are the median times of a request of 1 KB and its answer, on real processes:

| other sockets | before | after |
| --- | --- | --- |
| none | 8 ms | 8 to 10 ms |
| 96,000 established | 25 ms | 8 to 11 ms |
| 384,000 established | 69 ms | 7 to 13 ms |
| 96,000 in their handshakes | 142 ms | 8 to 10 ms |
| 800,000 in their handshakes | 953 ms | not measured |

**Cause.** A `once` port closes before its connection is carried, and a port that closes asked the kernel for its handshakes. The kernel walks all its sockets for that.

**Fix.** The program that guards a port against other users now counts the owner's SYNs too, each before the port sees it. A port that has stopped answering SYNs reads that count.
If it equals the number of the owner's connections that the port has admitted, none can be in its handshake, and there is no walk. In any other case the port walks as before.

Two other ways were not taken:

- To carry the connection while the port closes would show the exit a tally in which the port is still open. The exit could then no longer prove that an entrance which died with its ledger had nothing left to lose, and such coflows would fail.
- To name the port in the request would spare the kernel the copying, but not the walk. And ports that close together could no longer share one.

**Cost.** An atomic addition for each of the owner's SYNs, and a look-up in a map when a port closes. No format changes.

**What is left.** A port still walks if it is open to any user or has an IPv6 address, or if its agent cannot guard it. So does one whose owner has repeated a SYN or given up an attempt, one that has had no connection, and the survivor.

**Test.** `TestOtherSocketsHoldUpNoConnectionToAPortForOne` and `TestASecondHandshakeAtAPortForOneFailsItsCoflow` in `internal/agent/tunnel`.
`TestOtherSocketsHoldUpNoConnectionToAnUnguardedPortForOne` is expected to fail.
