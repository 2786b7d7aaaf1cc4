# Acknowledgements are saved first (A73, in part)

2027-01-08

Status: current

## The problem

In [the outside audit](../measurements/auditing-the-new-endings.md)'s seed 802, two sealed coflows were still active after 170 s. Each had a stream within host h3, which had succeeded at both ends.
The leader and h3's agent were killed 230 and 150 ms later. The host's disk was emptied, and it then rebooted with its programs.

A receiver reports its coflow's last flow at once, so the leader had very likely heard of both. But a checkpoint took one of eight shards every 50 ms, and an acknowledgement waited for up to 400 ms, like any count.

## Was it a regression?

No. Release 0.2.0 had the same round of shards, the same copy of `acks` in memory, and the same rule for writing the file anew. Its ledger held only connections, and these were streams.
[Its audits](../measurements/the-audits-of-release-0.2.0.md) met A73 in many runs with `AUDIT_OLD_DISKS=1`, and without that in seed 714. This is from reading both versions. The two rates were not measured.

## Options

| option | verdict |
| --- | --- |
| The leader ends the coflow once every host has reported, and none has the flow. | Unsound. A seal may come before its flows, so that is also how a flow looks whose task has yet to start, or to be run again. One of those two coflows had such a flow: it died in the reboot, and was retried 1.2 s later. Only time tells them apart, and a job can shorten its idle time-out. |
| It ends the coflow only if a host that took part has also restarted with nothing. | The same, since a reboot is when tasks are run again. |
| A success waits for the commit. | Flows must be able to end without a leader. |
| A neighbour keeps a copy for a flow within one host. | Not built. It would cover an outage too, but needs a new message, and makes a bystander one of the coflow's hosts. |
| Every checkpoint takes every shard. | Not built. The shards are there because such an entry holds up registrations. |
| **A small coflow with a new acknowledgement is in the next checkpoint.** | Chosen. A checkpoint takes at most 16 such coflows of each shard, with at most 64 acknowledgements each. The others wait for their turn, as before. |

## The gain

Real processes, on three busy cores. Sixty coflows each finish a stream within one host, 10 ms apart. Straight after the last, the leader is killed, and that host reboots with an empty disk. The coflows are then sealed.

| six rounds each | coflows that do not complete | the oldest success that was lost |
| --- | --- | --- |
| `7c4b44e1` | 16, 18, 17, 20, 18, 17 | 359 ms |
| with this change | 3, 1, 1, 0, 1, 2 | 29 ms |

Checkpoints are no more frequent than before. The leader's extra work was not measured.

## What is left

The same faults within about 50 ms of a success, within 400 ms for a wide coflow, or while no leader hears the hosts. The coflow then fails as abandoned after its idle time-out, and the audit reports it.
