# Why a reboot still fails coflows (A18)

2027-01-05

A18 is in the [README](../README.md#known-issues). N52 [has been mended](a-failover-forgot-how-old-a-ledger-was.md), and planned reboots have [a design](a-last-word-before-a-reboot.md).

**What was tried for A18.** A graceful stop before the reboot proves nothing, since another agent may have run after it, unheard, and the disk may be from before that one.
The log could say which hosts have become a coflow's entrances, before their first port opens. But then no tunnel could open while the coordinators are down.
