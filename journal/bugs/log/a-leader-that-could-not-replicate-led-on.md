# A leader that could not replicate led on (C6)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** The leader's path dropped large packets. Nothing committed, although the other two members were healthy.

**Cause.** The leader counted answers to heartbeats, which are small and have a connection of their own.

**Fix.** A follower's answer to a heartbeat now says whether it is waiting for its disk. One that is not, and has taken none of the waiting entries for 3 s, is starved. A leader with too few others
shows that as its problem. If the followers that it hears are a majority by themselves, it steps down and does not stand for 2 s, since its longer log would win. Otherwise it stays, and serves reads and leases.

**Cost.** One more field between members.

**Tests.** `TestALeaderThatCannotReplicateGivesWay` in `test/members`; `TestALeaderWhoseEntriesAreLostGivesWay` and `TestALeaderThatCannotReplicateStaysIfNobodyElseCould` in `internal/consensus`.

**The test's proxy was changed.** It read `/proc/net/tcp` to learn who had dialled. With 10,000 sockets on crowded cores that took longer than members wait, so it cut off the healthy ones too, and the control failed
6 runs of 8. It now asks the kernel for the one socket, and the test checks that the fault has struck. Beside the old one, under the same load, it passed 14 runs of 14.
