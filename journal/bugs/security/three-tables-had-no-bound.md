# Three things that a caller could grow had no bound (X53)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** In making [the list of bounds](../../../docs/reference/bounds.md), and then in tests.

| what | how it grew | fix |
| --- | --- | --- |
| an agent's coflows | A ticket outlasts its coflow, so admission does not bound how many a tenant can show. Each was kept until a leader said that it had ended, and so for all of an outage. | A pool of 100,000 for each host, counted by tenant. |
| requests for a tunnel's port | A request whose owner read no events kept its connection after the port had closed, and was then in no quota. | It keeps its port's place until it ends. |
| hosts | A join token could add hosts without end, and many other bounds grow with those. | From 16,384 hosts on, a token must name its host. |

A refused claim on another user's connection was also logged without a limit. It now counts as other refusals do; that has no test of its own.

**Cost.** None below those bounds.

**Tests.** `TestTheCoflowsOfOneTenantOnAHostAreBounded` in `internal/sched/host`, `TestARequestWhoseEventsAreUnreadKeepsItsPlace` in `test/hostile`, and `TestAJoinTokenAdmitsOnlySoManyHosts` in `internal/coordinator`.
