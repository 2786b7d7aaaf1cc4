# A released claim took all later downloads while the server's agent was away (ZR2, ZK11)

2027-01-10

**Found by.** A tester who checked a record of clients' requests, and a tester of the kernel path.

**How it showed.** A claim carried 1 MB, and was released while the server's agent was paused. Its exact count was 11 MB. If the program gave a later download up, the coflow failed with bytes unread.

**Cause.** As in [ZR4](bytes-after-a-release-went-to-the-claim.md), but the window was the whole fault. The judge also held its program to the end that the server's agent named, and that agent reported bytes that it could not send as the claim's loss.

**Fix.** [One cursor](../../decisions/one-cursor.md) now counts. The span ends at the release, and the judge holds its program only to that end. A server's host no longer reports unsent bytes as lost, since only the judge knows whose they are. It ends the flow with them, and the judge finds them unread.

**Cost.** Such a loss is now reported only once the judge runs, and as `unread` on its host.

**Test.** `TestAReleaseTakesEffectWhileTheServersAgentIsAway`.
