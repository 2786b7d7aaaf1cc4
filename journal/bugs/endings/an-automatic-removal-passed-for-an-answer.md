# An automatic removal passed for an answer (D47)

2027-01-06

**Found by.** A tester of the operator's tools, who tried to break [D30's fix](a-namesake-answered-for-a-dead-host.md).

**How it showed.** A host was cut off, took an upload, and died. It was removed after `--remove-hosts`, and a strict seal that named no hosts then completed with nothing delivered.

**Cause.** Such a seal waits for no removed host, since an operator vouches for that. Here nobody had.

**Fix.** An automatic removal fails the older coflows whose strict seals name no hosts.

**Cost.** A new flag in the log and in snapshots. [A later fix](a-host-that-had-answered-failed-a-seal.md) spares a seal that the host had answered.

**Test.** `TestTheRemovalOfASilentHostIsNoAnswerToASeal` in `test/members`, and `TestAHostThatVanishedFailsOnlyTheOlderSealsThatNameNoHosts` in `internal/sched/plan`.
