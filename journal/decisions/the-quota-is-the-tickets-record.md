# The quota is the ticket's record

2027-01-10

Status: current

## The problem

[The fix of K201](../bugs/log/a-reboot-lost-a-provisional-coflow.md) made each provisional ticket wait for a sync of its home's disk, or for the commit. That is on every small shuffle's path, and was never timed, since the test beds keep agents' files in memory.

These are medians in ms of `BenchmarkRegister` in `agent/homes`, on real processes and five busy cores. The disk is virtual, with ext4. Runs took turns.

| | on the disk | in memory |
| --- | --- | --- |
| a committed registration | 2.10; 2.17; 2.45 | 1.12; 1.33; 1.11 |
| a provisional ticket | 1.54; 1.68; 1.87 | 1.24; 1.23; 0.82 |

So the sync took half of what a provisional ticket had saved. A disk on the network takes all of it, since the commit then comes first.

## Options

| option | verdict |
| --- | --- |
| Sync a range of IDs ahead on the home's disk. | The log has that range already, as the quota, and outlasts the disk too. |
| End every ID of the range after a reboot. | It would invent thousands of failed coflows. |
| Adopt any ID of a silent home's quota that its tenant asks for. | A reason would come at once. But a look-up would create a coflow, beyond the limits, under an ID that the home may yet give. |
| Never wait for the disk. | A known outage would lose names for no gain, since nothing is quick then. |
| **Let the log remember the quotas that their homes did not release, and wait for the disk only with no leader in reach.** | Chosen. |

## The rule

A home releases a quota only when the log has all its tickets. Any other end, by the fence, a removal or a revocation, leaves the quota in a list of lost ones. Each ID of those that never had a coflow reads as failed, with a reason.
That record is made for whoever asks, so lists and the history get no invented coflows. A quota from a backup is left out, since its coflows may have completed in the log that is gone.

A ticket waits for nothing while the host has a lease and a sound connection to the leader. The kernel is asked about that connection, because its reader may be behind. A registration goes to the disk once the leader has left it unanswered for 25 ms.
So a healthy cluster's homes write nothing, where each ticket took an append, a sync and a later append.

| a provisional ticket on the disk, in turn | before | after |
| --- | --- | --- |
| median, ms | 1.36; 1.57; 1.65 | 0.92; 1.09; 1.08 |

## Cost

- A host that loses power within 25 ms of a ticket, behind a cut that it has yet to notice, loses that coflow's name. Its ID fails with a reason, or is adopted if its flows have reached another host. Before, both came back after the reboot.
- An ID of a lost quota that was never given reads as failed too, to its own tenant.
- The snapshot has up to 8,192 lost quotas, of about 100 bytes each.

## What is left

The reason comes only when the quota ends, up to 11 minutes later. Until then the answer is "not found", and says to ask again. An earlier fence would void the tickets of a home that is merely cut off.
