# A second leader became a follower with a log of its own (C20)

2027-01-05

**Found by.** An independent reader.

**How it showed.** An independent reader tried what [the fix for old disks](an-old-disk-made-a-second-leader.md) cannot cover: a founder that is rolled back whole, and starts alone while it is cut off.
When the network healed, it followed the real leader and showed no problem. But it kept the entries that it had committed alone, and lacked the cluster's, for good.

**Cause.** The Raft library never compares committed entries. It answers entries below its commit index with that index, which a leader takes for an acknowledgement.
So the member could also make up a majority for entries that it did not have.

**Fix.** A member that began its run as the only voter, and has changed no member since, can have no rival in a later term. If one calls, the member halts before the library sees the message, and says that its data directory must be emptied.

**Cost.** None for a member that was right to start alone.

**Test.** `TestAFounderThatWasRolledBackWholeStopsWhenTheRealLeaderCalls` in `internal/consensus/replica`.
