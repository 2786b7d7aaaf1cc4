# A host that had left the cluster took uploads (D43)

2027-01-06

**Found by.** A tester of the operator's tools.

**How it showed.** A host was removed, or undone by a restore, and its agent ran on. A task there uploaded with the ticket of a new coflow. No seal asked that host, and the coflow completed with nothing read.

**Cause.** Coordinators only hung up on such an agent. It took that for an outage, in which tunnels must go on.

**Fix.** They tell it why, in a frame of its own. It then refuses tunnels, pools' orders and claims until it gets a lease. It does not believe a member whose directory is older than its own.

**What is left.** Until it is told, it cannot know. That is D70, in the README's limits.

**Cost.** A new kind of frame.

**Test.** `TestAHostThatHasLeftTheClusterTakesNoConnection` in `test/members`.
