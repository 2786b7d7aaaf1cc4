# The audit excused more than the promises do (A30)

2027-01-05

**Found by.** An independent reader.

**How it showed.** A review listed time and bytes that the audit left out in silence, and known bugs that no seed of `torture` could have met.

**Fix.**

| the audit | now |
| --- | --- |
| exempted a host from `tenant_share` while its capacity was lowered | follows each host's capacity, the slice and the weights. Until a host has had a leader for a second after a change, it is held to the lower entitlement. |
| summed what senders released against the first capacity | uses the lowered one, from 200 ms after a lease has told of it |
| excused all late credit of `--slow-hosts`, and of paths over 10 ms | excuses neither. That found [G32](../scheduling/late-credit-overfilled-a-port.md). |
| took the paths of `--outside` for long all through a run | does so only while the queue makes them so, and reports that time |

From seed 800000 on, `torture` also draws unequal ports, flows that come in bursts, live changes of the policy, the weights and the slice, an agent that freezes for good, and disks that are up to 30 s old.
One run in four has no fault that excuses a backlog. That found [G30](../scheduling/a-late-retry-waited-for-a-frozen-agent.md).

Of 600 such seeds at `--scale 250`, on builds from before and after these fixes, one showed G30 and two showed errors of the simulated jobs, which gave up too soon or looked up a forgotten coflow.
With G1 or G4 put back, the first 40 seeds find each.

**What stays.** Some checks ask for more than the promises, and only those have further excuses: that a coflow ends within 15 s, that its failure has a cause, and that it waits for a retry of a flow which has arrived once.

**Cost.** The format of digests has changed, so earlier records of many hosts cannot be audited again.

**Tests.** `TestTenantShare` and `TestPortCapacity` in `internal/lab/audit`, and `TestHarshRunsWithExtras` in `internal/lab/sim`.
