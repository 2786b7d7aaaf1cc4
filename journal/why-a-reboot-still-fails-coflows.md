# Why a reboot still fails coflows (A18, N52)

2027-01-05

Both are in the [README](../README.md#known-issues). Seed 840029 of `torture --scale 250` showed N52: a host rebooted, and then heard no lease for a minute, while leaders came and went.

**What was tried for A18.** A graceful stop before the reboot proves nothing, since another agent may have run after it, unheard, and the disk may be from before that one.
The log could say which hosts have become a coflow's entrances, before their first port opens. But then no tunnel could open while the coordinators are down.
