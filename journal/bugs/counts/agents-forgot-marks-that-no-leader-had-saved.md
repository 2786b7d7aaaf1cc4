# Agents forgot marks that no leader had saved (C60)

2027-01-06

**Found by.** A tester of the core.

**How it showed.** All coordinators' disks were full for 25 s, while 80 MB were delivered. The leader then changed, and its successor showed counts of 0 for good, although no agent had been touched.

**Cause.** An agent forgot a mark once a leader had gone on answering for 10 s, and took it to be in a checkpoint. But a leader that cannot commit goes on answering. Nor can it save the marks of a provisional coflow that it has yet to admit.

**Fix.** A lease says `KeepMarks` while a checkpoint, or an early report, has waited for over 4 s. An agent forgets marks only after 10 s without that word.

**Cost.** Leases have a new field. While the log stalls, marks fill their bound on each host, and a tenant that reaches it is refused new flows there.

**Test.** `TestACountSurvivesALeaderThatCouldNotSaveIt` in `test/disks`, and `TestHostsKeepTheirMarksWhileAnAdmissionIsLate` in `internal/sched/plan`.
