# Drift made a ledger seem older (N102)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** In a test of the planner, a coflow completed although its entrance had rebooted a second after its registration. The host's clock had gained 400 ppm on the leader's for an hour, which the assumptions allow. `a4e0ee0` had this too.

**Cause.** The leader took a ledger's age as exact, and kept the oldest beginning that any report gave.

**Fix.** It takes 0.1% off each age.

**Cost.** A ledger that a leader first hears of after a minute seems 60 ms younger.

**Test.** `TestDriftHidesNoReboot` in `internal/sched/plan`.
