# A leader whose machine was paused took a ledger for older (N100)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** In a test of the planner, a coflow completed although its entrance had rebooted since its registration. The leader's clock had stood still, as a paused virtual machine's does,
and it still led afterwards, as a lone member does. `a4e0ee0` had this too. A stopped process never did, since its clocks run on.

**Cause.** The leader takes a ledger's age off its own time. The age included the pause, and its time did not.

**Fix.** A ledger cannot be older than the last lease that the host answered with the ledger before it. An age that says so proves nothing, and the ledger then counts from when it was first heard of.

**Cost.** None while clocks run, unless a dead agent's report comes after its successor has answered a lease. The successor's ledger then counts from that moment, if it has been told no ID yet.

**What remains** is N103, in the [README](../../measurements/changes-and-issues-of-release-0.2.0.md#known-issues).

**Tests.** `TestAPauseOfTheLeadersMachineHidesNoReboot` in `internal/sched/plan`. `TestStoppedCoordinatorsHideNoReboot` in `test/clocks` shows that stopped processes are safe.
