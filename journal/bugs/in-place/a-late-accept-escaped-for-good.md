# A connection that was accepted late escaped for good (ZK5)

2027-01-10

**Found by.** A tester of the kernel path.

**How it showed.** With no fault, a download on a listed port ran at 12 Gbps under a cap of 20 Mbps, and none of it was in `usage`. The server had `TCP_DEFER_ACCEPT`, and the client had idled for 4 s before its first request.

**Cause.** After 3 s of refusals for a missing socket, the agent took the addresses for translated, and let the connection go. It then forgot the connection, and with it the bill.

**Fix.** Time proves nothing here. The agent now lets a connection go only if the server's TCP had already sent or acknowledged a byte before the refusal, so that a socket exists and is elsewhere. Until then it asks once a second, and the connection has the floor.
A connection that is let go, for this or because the server's host cannot schedule, keeps its slot and is still billed.

**Cost.** One flow a second for each idle connection that its server has yet to accept. Refused connections take slots until they close.

**Tests.** `TestAConnectionThatIsAcceptedLateIsScheduledAndBilled`, `TestAConnectionThatTheServersHostRefusesIsStillBilled`.
