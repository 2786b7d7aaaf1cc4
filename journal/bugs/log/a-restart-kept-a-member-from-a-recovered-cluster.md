# A restart of a recovered leader kept a member out (D110)

2027-01-06

**Found by.** A tester of the fix of [D101](a-memo-kept-a-member-from-a-recovered-cluster.md).

**How it showed.** As in D101, but the recovered `c0` restarted before `c1` was added. `member add c1` never ended, because `c1` waited to hear from `c2`, which was gone for good.

**Cause.** A member whose memo is of another life than its disk joins a leader only on an operator's word. The only such word was `recover` or `restore`, which a leader forgets when it restarts.

**Fix.** `member add` is such a word too, and the log records it: the member is a learner in a roster that is later than its own.

**Cost.** None.

**Test.** `TestAMemberIsAddedToARecoveredClusterThatHasRestarted` in `internal/consensus/replica`, and `TestAMemberJoinsARefoundedClusterWhoseLeaderHasRestarted` in `internal/consensus`.
The second had left out `member add`, and so demanded what D101's test forbids: to join on nobody's word. It now checks that the member waits before that command, and joins after it.
