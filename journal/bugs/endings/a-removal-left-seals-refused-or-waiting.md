# A removal left seals refused or waiting (D31)

2027-01-06

**Found by.** A tester of the operator's tools.

**How it showed.** A host was drained and removed after a job's connections there had ended. A seal that named it was refused, even a repeated one. If the job had registered through that host, its coflow hung until it was abandoned, even with a seal that accepts broken connections.

**Cause.** The name was unknown, and the leader waited for a report that could never come.

**Fix.** A seal may name [a host that has departed](a-namesake-answered-for-a-dead-host.md), and waits for none. It completes if it accepts broken connections, [for each of its callers](a-seal-waited-for-the-caller-on-a-removed-host.md), and otherwise fails at once, with that reason.

**What is left.** Such a strict seal fails although nothing was lost. A drain does not prove that: pools are exempt from it, and so may take a connection after it has been confirmed. This is the case of [a planned reboot](a-last-word-before-a-reboot.md), N62, and needs the same last word.

**Cost.** None.

**Test.** `TestASealWaitsForNoRemovedHost` in `internal/sched/plan`, and `TestANamesakeAnswersNoSealForADeadHost` in `test/members`.
