# A slow sync let a success go unsaved (N13)

2027-01-05

**Found by.** An independent reader.

**How it showed.** A review found it by reading [the fix of N3](a-kill-lost-a-flows-success.md). On a disk that was merely busy, a task could hear of a success that a kill would still lose.

**Cause.** Tasks waited only 100 ms for the append. But while no leader answers, the agent keeps writing the file anew, with two syncs, and appends wait behind that.

**Fix.** Tasks wait for a second.

**Cost.** During an outage of the coordinators, a success may come as late as those two syncs take. A disk that hangs holds successes up once, for a second.

**Tests.** `TestASuccessWaitsForASlowDisk` in `internal/agent`.
