# A new leader knows, or waits

2027-01-09

Status: superseded by [A count is shown only when it is known](a-count-is-shown-only-when-it-is-known.md)

## The problem

A failover may roll a count back by one second. A leader whose disk or planner stalls goes on serving its hosts, and the log does not show for how long.
Living hosts tell the next leader all again. But a silent host may be the only one that knows of some bytes, as those of a flow within it, or to another silent host (C132, U8).

## Options

| option | verdict |
| --- | --- |
| Wait 1 s for silent hosts. | Release 0.3.0. It showed 0 of 400,000 bytes. |
| Leases warn of a lag, and the next leader then waits 10 s. | [The first fix](../bugs/counts/a-new-leader-gave-up-on-late-hosts.md). No news passed for good news, a stalled planner sent no warning, and 10 s only moved the bug. Its measure of the lag also left out the heartbeat and the round of shards, which are 0.6 s. |
| Always wait for every host. | Among 2,000 hosts one is always dead. Every failover would then hide all older coflows. |
| A leader that lags resigns, or hosts stop sending. | Slow disks would cause elections without end, or break `progress`. |
| Time the last leader's end by Raft's heartbeats. | Not built. The only member of a cluster has none, and neither have members that all lost power. |
| **Hosts bear witness either way, and the log lists the absent ones.** | Chosen. |

## The rule

A leader knows up to when the log has all delivered bytes. That is a heartbeat before the reports of the last checkpoint whose whole round is durable.
Each lease and renewal says whether that was over a second ago. When the answer changes, 64 hosts get a renewal at once, from a goroutine that needs neither the planner nor the log.

| what the new leader's hosts say | it waits for a silent host |
| --- | --- |
| Any says that the counts lagged. | until that host is heard or removed. Its own leases pass the warning on, until the log names that host. |
| One whose lease still runs, or else most, say that they were current under the last leader that the log knows of. An absent host has no say. | for a second, as before |
| Neither. | until that host is heard or removed. At first we [gave up after 10 s](../bugs/counts/a-leader-that-did-not-know-gave-up.md). |

It waits for a host that the log lists as absent only if a warning says that one of those had returned. A leader lists one once the log has all reports from 3 s after its last.
A restarted agent counts as heard a second after its first report, since its peers must first tell what it may have forgotten.
A tenant's calls also wait, for up to 10 s, while a first report has left out some of its marks (N33).

Up to 100 hosts and 256 active coflows, each checkpoint now takes all shards. A commit may then take 0.7 s before the counts lag. Beyond that size it may take about 0.3 s. Both figures are arithmetic.

## The cost

Suppose that a leader fails while it lags, and a host falls silent then, or in the 3 s before the lag. Until that host returns or is removed, every call that would show an older active coflow fails after 5 s, and names the host.
At first that included a cancel, the answer to a seal, and the redemption of an older ticket, [which failed jobs](../bugs/counts/silent-hosts-held-up-jobs.md). New coflows, flows and endings go on. With disks slower than the figures above, a leader always lags.

The log has a new entry, `Absent`, from protocol 13 on. Before that, and in the first term after a restore, a known lag has every host waited for, and an unknown one none.

## What is left

C132 stays open, in these cases.

- The hosts that vouch were cut off just before the lag, and all that heard the warning are over a second late. Only waiting for every host at every failover would close that. Any host that died with a leader would then hide all older coflows.
- The cluster is at protocol 12, and no host knows of the lag.

We first called more than that a limit, since `registration_durable` would demand an answer. A second reader rejected the proof, because that promise sets no deadline.
Only a request that accepts a doubtful count gets one, since older clients would take it for current.
