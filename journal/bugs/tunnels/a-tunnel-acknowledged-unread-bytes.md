# A tunnel acknowledged bytes that nobody had read (T1, A5, T27)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** A coflow was complete while its reader had read nothing. After a rest of seven minutes that reader got 122,048 of 1,000,000 bytes, and a reset.

**Cause.** The agent confirmed a flow once the kernel had the bytes. A first fix waited for the program's socket to empty, but took every socket that it could not find for an empty one.
That covered a program that had closed with bytes unread, one in another network namespace, one that was bound to an interface, and an agent that was short of descriptors. A `move` also ended the wait.
A Multipath client (T27) passed too, since its kernel empties the socket that `sock_diag` shows.

**Fix.** Only two things count as proof: the socket's own counters, or the remnant that the kernel leaves after a close with nothing unread. The agent notes that proof every 2 s, since the remnant lasts a minute.
A reset before the proof is a loss. Bytes that reach a socket which cannot be seen end their flow as `unconfirmed`, and the connection goes on.

We tried to find proof for unseen programs, and found none. Their FIN looks the same after `close` and after `shutdown`, and a probe that tells the two apart would add a byte to the stream.

**Cost.** Availability: a tunnel to a container, from a Multipath client or on another system than Linux fails its coflow unless the seal accepts broken connections.
So may a program that resets just after reading, or one on a host whose table of closed sockets is full. A half-closed program that reads and closes without waiting for the end costs 0.2 s.

**Tests.** `TestATunnelsCoflowWaitsForItsReader`, `TestACompleteCoflowsBytesCanStillBeRead` (with `-patient`), `TestAProgramThatClosesWithBytesUnreadBreaksItsConnection`, `TestAProgramThatReadsAllAndClosesAtOnceFinishesItsConnection`, `TestAServerThatIsBoundToAnInterfaceIsWaitedFor` and `TestAMoveDoesNotCompleteACoflowWhoseBytesAreUnread` in `internal/agent/tunnel`;
`TestATunnelToAProgramThatCannotBeSeenWorksAndIsNeverAcknowledged` in `internal/agent/inplace`; the audit's `half-closed-tunnel`.
