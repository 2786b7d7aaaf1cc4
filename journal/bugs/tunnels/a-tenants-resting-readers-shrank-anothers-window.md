# A tenant's resting readers shrank another's window (RE1)

2027-01-09

**Found by.** An independent tester.

**How it showed.** One tenant had 1,500 idle tunnels to a host, and 24 whose servers had stopped reading. Another tenant's only tunnel, alone on two ports of 500 Mbps with a round trip of 6 ms, got 7.8 Mbps of the 50 that it was due.

**Cause.** All tenants' tunnels are one client of the agent, with one budget for unread bytes. Once a quarter of it was unread, every flow kept to an equal part of it, here 16 KB.
Besides, payload waited up to 5 ms for 64 KB to gather, even when its window was full. With no delay on the network, that cut a flow from 4,144 Mbps to 94.

**Fix.** The budget is divided among tenants first. Equal parts apply only to tenants that have more than their part unread. The bytes that fill a window leave at once.
A tenant's own resting readers still shrink its own windows: their bytes cannot be dropped, and memory is bounded.

A budget for each tenant, with no regard to the others' use, was the simpler rule. With 40 tenants it would cramp a flow at 300 KB unread on a host with nothing else unread, so it was not built.

**Tests.** `TestOneTenantsUnreadBytesShrinkNoOthersWindow` and `TestAFullWindowWaitsForNoCork`. The tester's first case now gets 199 Mbps.
