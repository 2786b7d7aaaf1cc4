# OC8: `explain` blamed the sender for a cut path

2027-01-09

**Found by.** An independent tester.

**How it showed.** With two hosts cut apart, or the receiver's agent dead under a new leader, it said that the sender had nothing written to send.

**Cause.** A flow with no link is open, but neither backlogged nor stalled, and the sender got the blame when nothing else was found.

**Fix.** If bytes wait at such a port and none move, the limit is the network, and the verdict names the two causes. It cannot name the other host. Under a policy that reports no waiting bytes, it claims neither cause.

**Test.** `TestWhatIsBlamed` in `explain`.
