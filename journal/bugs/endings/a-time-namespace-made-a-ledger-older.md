# A time namespace made a ledger seem older (N85)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A coflow completed although its entrance had rebooted. Before any leader heard that host again, its agent was restarted in a time namespace whose clock was ahead.

**Cause.** The ledger has the monotonic time at which its records begin, and the next agent read that as a time on its own clock.

**Fix.** The ledger also has the offset of its writer's time namespace, and a reader allows for the difference.

**Cost.** The ledger's first line has one more field, which earlier builds skip.

**Test.** `TestAnAgentInANewTimeNamespaceHidesNoReboot` in `test/clocks`.
