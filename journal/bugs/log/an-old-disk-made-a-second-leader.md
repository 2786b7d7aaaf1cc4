# An old disk made a second leader (C1)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** One member of three came back with a disk from when it had been alone, or with an empty disk and a configuration that listed only itself. It led beside the real leader, denied
acknowledged coflows, and acknowledged others that the majority never saw.

**Cause.** The guard asked only the voters on the member's own disk. With one voter it asked nobody. Two old disks of five did the same, from a cluster of two or three.

**Fix.** No disk can tell "the cluster has shrunk to me" from "it had, and has grown again", so the answer has to come from elsewhere. The guard now also asks the configured members, if the voters could all be
a minority with old disks. A memo beside the credentials names the latest voters, and those that were removed: it shows a rollback of the data directory, and spares a shrunken cluster the wait.
A lone member refuses a newcomer that its file does not list, since in the shipped deployments the memo is on the same volume as the data. [Recovery](../../decisions/why-recovery-is-safe.md#when-the-cluster-has-grown) has the rules.

**What no fix can cover.** A machine that is rolled back with its configuration and its memo, to a time when it rightly ran alone, and that no other member reaches in its first 250 ms. That is C21. [It stops when the leader, an agent or a client tells it](a-founder-strayed-and-nobody-told-it.md).

**Cost.** A lone member starts 250 ms later. After `recover` or `restore`, a member that restarts while still alone waits for the configured ones, until they answer or its file is trimmed.
A change of members takes one more synced file.

**Tests.** `TestAnOldDiskOfALoneMemberMakesNoSecondLeader`, `TestAnEmptyDiskOfAOnceLoneMemberMakesNoSecondCluster` and `TestALoneMemberAddsOnlyWhomItsConfigurationLists` in `test/members`;
`TestOldDisksFromASmallerClusterLoseNothing` and `TestMemosTellAShrunkenClusterFromOldDisks` in `internal/consensus`; `TestAFounderWhoseConfigurationListsOnlyItselfWaitsForTheOthers` and
`TestADiskThatWasCopiedAfterRefoundingWaitsForTheOthers` in `internal/consensus/replica`.
