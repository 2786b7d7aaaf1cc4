# A founder strayed, and only the leader could tell it (C21)

2027-01-05

Status: superseded by [growing from one](../../decisions/growing-from-one.md)

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A founder that was rolled back whole answered alone until the real leader reached it. With an empty disk it also began a later life, which the agents followed: they forgot their coflows, and ignored the real cluster from then on.
[Its halt](a-second-leader-became-a-follower.md) lasted only until a restart.

**Cause.** The founder has no trace of the others. Agents and clients have, and nobody asked them.

**Fix.** Members of a cluster of several sign the version of its setup. Agents get that proof in the directory, and Go clients when they watch the leader. Both show it on each new connection, before any report or call.
A member that started alone with an older setup, or formed its cluster alone and unasked, disowns its log, durably, and falls silent. It also tells agents with which version it started alone, so that one with a newer proof ignores it from the first frame. The signature keeps a hostile host or tenant from stopping a cluster of one.

**What no fix can cover.** Until someone who knows reaches it, the founder sees exactly what a cluster of one sees, and that must start. Agents dial at least once a second, so among dozens one comes within its 250 ms of listening.

**Cost.** About 110 bytes in the directory and in each `WatchLeader` call, and new fields there, in the log, in a leader's claim and in answers between members. Forming a cluster of one where a larger one was takes `--trust-disk` once, if its agents or clients are still there.

**Tests.** `TestAFounderThatLosesEveryTraceOfTheOthersMakesNoSecondCluster`, `TestAgentsStopAFounderThatWasRolledBackAndKeepTheirCoflows` and `TestAnOperatorCanFormALoneClusterWhereALargerOneWas` in `test/members`; `TestAForgedProofOfGrowthStopsNobody` in `internal/coordinator`.
`TestAFounderThatNobodyTellsOfTheOthersMakesNoSecondCluster` shows the limit.
