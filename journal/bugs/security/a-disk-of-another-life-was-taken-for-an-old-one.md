# A disk of another life was taken for an old one (D40)

2027-01-06

**Found by.** A tester of the operator's tools.

**How it showed.** All members once started with empty directories, and so formed the cluster anew. Later one of three came back with a disk from before that.
It rejoined with a different registry, or never caught up and showed no problem. If its term was higher and all members restarted, the other two copied its log, and every registration of the present life was lost.
`member add` likewise took the followers of another cluster that had the same credentials.

**Cause.** Every life's log begins at entry 1 of term 1, and nothing that members stored or exchanged named the life. So a term and an index did not identify an entry, which both Raft and the guard assume.

**Fix.** Each log has an *origin*, which its snapshot holds and every message carries. The members that form a cluster draw it from the random numbers of their runs, which each has just heard, so forming takes no extra step.
Nothing from another origin reaches a log. [The life that a majority holds goes on](../../decisions/why-recovery-is-safe.md#disks-of-different-lives), and the other members wait, keep their disks as they are, and say what to do. `member add` refuses a log of another origin.
`recover` and `restore` keep the origin of the member's log, or take the backup's if it has none.

Starting each life's terms from the clock was the other option. The later life would then always win, even if it was [an accident](a-cluster-got-its-disks-back-and-was-ignored.md), and would overwrite the real disks as they came back one at a time.

**Cost.** Snapshots, backups and the members' messages have a new field. All logs that earlier builds began count as one life, and a member of an earlier build drops the origin of a log that it copies, so do not add one to a cluster that this build formed.
A disk of another life needs an operator, also after a `restore` into an empty directory when the other members are not of the backup's life.
If a member restarts in the instant in which the cluster forms, two members may draw different origins. The odd one then waits likewise, with nothing in its log.

**Tests.** `lives_test.go` in `internal/consensus/replica`.
