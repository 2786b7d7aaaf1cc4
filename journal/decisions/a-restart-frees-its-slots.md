# A restart frees its quota's slots, and keeps its tickets

2027-01-08

Status: superseded by [Quotas go back at once](quotas-go-back-at-once.md)

## The problem

[Two rolling restarts left a busy tenant no quota](../measurements/a-reader-of-releases-and-the-registry.md#restarts-of-agents-use-up-the-room-for-quotas-c150) (C150).
A quota is two things: IDs that the log will honour, and slots under the limits. They could only end together. A restarted agent must leave the IDs, since a job may hold a ticket that its predecessor never stored. So the slots stayed for 11 minutes too.

## Options

| option | result |
| --- | --- |
| The next agent releases the quota after a minute, or the leader fences it then. | Not built. Quick restarts would still use up the room, and a ticket would be void ten minutes sooner. |
| A stopping agent releases it. | Not built. It does nothing for a kill, and the successor has no quota if an outage begins. |
| The leader frees the slots when it hears of the start. | Not built. It would cover reboots, but each unredeemed ticket could then exceed the limit. |
| Store each ticket before it leaves, and release the quota. | Not built. Every registration would wait for one more write. |
| **The next agent shrinks the quota.** | Chosen. |

The stored quota now has a bound on the tickets that have left and are not stored. It is a power of two, so registrations that come one after another cost no write. Overlapping ones cost one whenever the bound changes, which was not measured.
Once the next agent has a lease, it removes the stored quota, and waits until the leader has answered each known ticket. Then it commits `ShrinkQuota` with that bound. It does so under its own pass, so no job need come back.

## Results

On real processes, with a limit of 64, one home was restarted eight times. It got a quota each time, in 2.3 s for the whole test. Without the shrinking it was still waiting for one after two minutes (`TestAHomeHasAQuotaAfterEachOfManyRestarts`).
The model has the new step, and finds no breach in 161,608 states. It exceeds the limit if the agent shrinks before the hand-overs, or while the quota can still admit.

## What is left

- A restart ties up that bound for 11 minutes, which is one slot unless registrations overlapped just then.
- A reboot ties up the whole quota, since nobody knows how many tickets are out. So does a kill between the lease and the commit, or while a replaced quota waits for its last tickets.
- As before, an agent that resumes a quota in an outage counts only the stored tickets against it.
