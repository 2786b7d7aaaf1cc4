# A retired ticket hid a refused move (D128)

2027-01-06

**Found by.** A tester of the operator's tools.

**How it showed.** The authority was replaced without waiting, as after a leak. A job then moved a pooled connection to its running coflow, and wrote 10,000 bytes. The move was refused as forged, and the coflow completed.

**Cause.** A refused move failed its coflow only if the ticket was genuine, so that nobody could fail another's coflow.

**Fix.** It also does if the host has seen a genuine ticket of that coflow, and the pool has opened a connection for the same tenant. The agent then goes by the genuine ticket.

**What is left.** Of any other coflow the agent knows only what the doubtful ticket says, and the tenant in it may be a lie. Trusting retired authorities for this would leave a leaked key the power to fail any coflow. That [stays open](../README.md#known-issues).

**Cost.** A pool's owner can fail a coflow of its own tenant with a spoiled ticket.

**Test.** `TestAMoveWithARetiredTicketFailsItsCoflow` in `test/members`. `TestAMoveWithARetiredTicketFailsACoflowThatIsNewToItsHost` shows what is left.
