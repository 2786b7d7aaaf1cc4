# What a verdict may say

2027-01-05

Status: current

## The problem

Stop the agents for 5 s without telling the audit, and later pause the load generator for 2.5 s. The pause made the run void, a void
run was marked `held: true`, and the command exited 0 with three violations in its report. Looking for relatives, we found that every
place where the audit was unsure ended in a pass:

| where it was unsure | what could pass |
| --- | --- |
| too many stalls | any breach of `progress` or `tenant_share`, also one that no stall came near |
| the search for a linearizable order ran out of time | a lost registration behind 60 overlapping look-ups |
| bytes were kept in steps of 250 ms | a rollback of 1.25 s, and 1.5 s of a share |
| credit was spent over 5 ms after its grant | any excess at a destination, since late spending was taken as proof of a stall |
| the coflow failed or was cancelled | any rollback of its delivered bytes |

Each is now a planted record in `internal/lab/audit`, which the old audit passed.

## The decision

A verdict has three values. It is *broken* if the best reading of the record breaks the promise, *held* if the worst reading keeps it, and
*void* otherwise. A void run exits 3, and a violation stands whether or not the run is void.

For the grid we weighed three ways:

- **Cut the steps at each failover.** That is exact for rollback, but a digest is made before the faults are known, and it does nothing for
  the share, whose windows slide.
- **Steps of 10 ms everywhere.** By arithmetic, a run of 2,000 hosts would keep over a gigabyte of them.
- **Steps of 10 ms on up to 128 hosts, and both bounds at any size.** We chose this. A large run can still be unable to decide, but says so.

Late credit is left out of a destination's sum only where the history shows a fault or a stall of its sender while it was held. The
probes cannot see a stall of under 125 ms, so on real processes credit that was held for less makes the window undecided, not excused.

## What it found

Nothing, which we had not expected of the rule for late credit: the gates already count it when it arrives. In 84 simulated `torture` seeds on 4
to 8 hosts (60 at scale 250, 24 at full scale), none broke and none was void. The worst rollback was 0.55 s and the worst shortfall 0.51 s.
