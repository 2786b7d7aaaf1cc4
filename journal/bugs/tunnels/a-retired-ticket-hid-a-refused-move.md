# A retired ticket hid a refused move (D128, D160)

2027-01-06

**Found by.** D128: a tester of the operator's tools. D160: a tester of its first fix.

**How it showed.** The authority was replaced without waiting, as after a leak. A job then moved a pooled connection to its running coflow, and wrote 10,000 bytes. The move was refused as forged, and the coflow completed.

**Cause.** A refused move failed its coflow only if the ticket was genuine, so that nobody could fail another's coflow.

**Fix.** An agent remembers the last thousand tickets that it has found genuine, across changes of the authorities. Such a ticket gives no access, but a move with it fails its coflow.
A first fix believed any ticket that named a known coflow of the pool's own tenant. That let the holder of a revoked token fail that tenant's coflows with made-up tickets (D160), and is gone.

**What is left.** Of any other ticket the agent knows only what it says, which may be a lie. Trusting retired authorities for this would leave a leaked key the power to fail any coflow. That [stays open](../../measurements/changes-and-issues-of-release-0.2.0.md#known-issues).

**Cost.** Up to 2,048 tickets in each node's memory.

**Test.** `TestAMoveWithARetiredTicketFailsItsCoflow` in `test/members`, and `TestAForgedTicketFailsNoCoflowOfThePoolsOwnTenant` in `internal/agent/tunnel`. `TestAMoveWithARetiredTicketFailsACoflowThatIsNewToItsHost` shows what is left.
