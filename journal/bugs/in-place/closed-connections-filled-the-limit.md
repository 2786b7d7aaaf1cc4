# Closed connections filled a tenant's limit (ZK2)

2027-01-10

**Found by.** A tester of the kernel path.

**How it showed.** One server's agent was down, and a client made short unclaimed connections to that host. After 8,192, all the tenant's new connections from that client were reset, also those to sound hosts. None was open.

**Cause.** A connection that ended well only closed its claim. That claim waited a minute for the absent agent, and counted against the limit meanwhile.

**Fix.** Only open claims count against the limit. Closed ones have a bound of their own, which refuses a program's claim and resets nothing.
That alone would move the failure to the kernel's table of 32,768, since each waiting claim keeps its slot. So an unclaimed connection's claim now ends with its socket if the other agent never took it up, or has no link. Nothing is at stake in it.

A restarted agent also applied the limit to the claims that it took over, and let those beyond it escape. It no longer does.

**Cost.** None that we know of.

**Test.** `TestClosedConnectionsWaitForNoAbsentAgent`.
