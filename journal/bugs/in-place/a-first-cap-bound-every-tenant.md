# The first cap bound every tenant of a host with no agent (XH1)

2027-01-10

**Found by** the second reader of the kernel's guard.

**How it showed.** An agent died while the cluster had no cap. An idle tenant was then capped at 1 Mbps, and another on that host fell from 19.7 to 0.8 Mbps.

**Cause.** An agent told its kernel whose each socket is only while some cap existed. That was enough until [servers guarded their ports](../../decisions/a-server-guards-its-port.md). The kernel's calls then named no tenant, and a server gives such a connection the lowest cap.

**Fix.** The agent always tells its kernel of the owners.

**Cost.** Each agent compares its owners with the kernel's once a second, also in a cluster with no cap. That makes no system call while nothing changes. A pod or cgroup that is newer than the agent's death still has no known tenant, and so gets the lowest cap.

**Test.** `TestAFirstCapBindsNoOtherTenantOfAHostWithNoAgent` in `agent/inplace`.
