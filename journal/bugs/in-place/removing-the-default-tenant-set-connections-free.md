# Removing the default tenant set unclaimed connections free (D127, D163)

2027-01-06

**Found by.** D127: a tester of operations. D163: a tester of D126's fix.

**How it showed.** After `tenant remove` of `in_place.default_tenant`, connections on the unclaimed ports ran at 5,000 Mbps through ports of 100. Those that were open stayed free when the tenant was put back. In other runs, and for a removed tenant of `users`, an open connection froze for good (D163).

**Cause.** An agent that knew of no tenant for a connection let it go for good. An agent that had yet to hear of any tenant did the same.

**Fix.** Such a connection is claimed for a stand-in tenant of the least weight, and claimed anew once its own is known. The agent also ends its claim for a tenant that has been removed: without that, an open connection could ask for ever for grants that the other host refused.
A reset would have been simpler, but one removal or misspelt name would then stop every program on those ports.

**Cost.** An open connection can stand still for up to a second after the removal. Until the tenant exists, those connections get little more than what other tenants leave.

**Test.** `TestConnectionsStayScheduledWithoutTheirDefaultTenant` in `agent/inplace`.
