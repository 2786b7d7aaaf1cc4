# A memo of another life kept a member out of a recovered cluster (D101)

2027-01-06

**Found by.** A tester of the fix of [D97](a-memo-kept-a-member-from-a-restored-cluster.md).

**How it showed.** All members had once started without their volumes, and formed anew. The right disks were put back, `c2` was gone for good, and `recover` was run on `c0`. `c1` could not be added, because it waited to hear from `c2`.

**Cause.** D97's exemption was only for a member with an empty disk.

**Fix.** It also holds if the running leader says that an operator has recovered or restored it.

**Cost.** None. A leader says so only until it restarts. What happened after that was [D110](a-restart-kept-a-member-from-a-recovered-cluster.md).

**Test.** `TestAMemberJoinsARefoundedClusterWhateverLifeItsMemoIsOf` in `internal/consensus`.
