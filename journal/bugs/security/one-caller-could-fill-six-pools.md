# One caller could fill six pools against the others (X54)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** In making [the list of bounds](../../../docs/reference/bounds.md), and then in tests.

| pool | what the others lost | fix |
| --- | --- | --- |
| an agent's standing tickets | A tenant spelt its token with ever more spaces, until the agent forgot all tickets. Others' jobs could then not start in an outage. | The tenant that has most loses its own. |
| an agent's deliveries of ended coflows and earlier agents | After 52,000 flows of one tenant, another's attempt could be delivered a second time, or its writer be told of a failure. | The same. |
| connections that have shown nothing | A flood closed other users' empty pools, and calls that the agent was relaying. | The address or local user that has most loses its own. |
| renewals of certificates | A stranger's unfinished requests got every host's renewal refused. | 32 at once from one address. |
| calls that are held through an election | Beside a flood they were answered `unavailable` at once. | Each tenant has 64 more of its own. |
| the probe port | Sixteen silent connections kept the doctor out. | It is bounded as the other listeners are. |

**Cost.** One look-up of the user for each connection to an agent's local listeners.

**Tests.** `TestATenantCannotDisplaceAnothersStandingTicket`, `TestAUsersConnectionsCloseNoOtherUsers` and `TestAStrangerKeepsNoHostFromRenewing` in `test/hostile`. In their packages:
`TestATenantsDeliveriesDisplaceNoOtherTenants`, `TestAFloodOfAnonymousConnectionsClosesNoneOfAnotherSource`, `TestAFloodOfHeldCallsTurnsNoOtherTenantsAway` and `TestSilentStrangersKeepNoDoctorFromTheProbePort`.

**One suspicion was wrong.** In `TestPollingKeepsThePromises`, 4,000 callers of `GetMember` slow a flow tenfold when CPU is short. Those calls pass no agent: the flow's own reader and writer
wait behind the callers in the test's process. On three cores a flow of 10.0 MB/s fell to 0.7 with the callers in its process, and to 9.0 with them in another.
