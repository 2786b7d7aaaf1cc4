# One tenant's pool failed every tenant's coflows (T110)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** An independent reader.

An independent reader found this in [the survivor](a-move-died-with-its-agent.md).

A pool's owner left junk unread, or thousands of made-up tickets, and the agent crashed. Every tenant's older coflows then failed. So they did if the survivor died with the agent, as in a container, while anyone had a pool.
The only way to say that moves might be lost was to give up the host's whole record.

Now the agent notes which tenants have pools, and the survivor says whose it has read to the end. It reads each tenant's apart, within a budget. The host's record still begins anew,
but the ledger and each report say which tenants are *spared*, and how far back their records go. Whatever loses that list errs towards failure.

**What is left.** A hostile owner that holds back its orders can delay the first start after a crash by 2 s.

**Cost.** Reports have a new field, which is empty until such a crash. From then until a reboot it has an entry for each tenant that was doubted, and one more.

**Tests.** In `tunnel`: `TestJunkInAPoolFailsOnlyItsOwnTenantsCoflows` and `TestWithoutItsSurvivorAPoolCastsNoDoubtOnOtherTenants`. In `plan`: `TestRecordsThatAreLostForSomeTenants`.
