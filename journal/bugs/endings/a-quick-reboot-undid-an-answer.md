# A quick reboot undid its host's answer to a seal (N83)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A coflow failed for a host's lost record, although that host had answered the seal before its reboot, with nothing open. The next agent had to report within a second of that answer, as one in a new container can.

**Cause.** The leader excused such hosts only once a second, and by then had the new agent's report in place of the answer.

**Fix.** Before it takes in a report with a new ledger, the leader excuses that host wherever it would have done so anyway, had the report come a second later. So no coflow completes that could not have before.

**Cost.** For each reboot, one look at the hosts that sealed coflows have asked.

**Test.** `TestARebootJustAfterItsHostHasAnsweredTheSealFailsNothing` in `internal/sched/plan`.
