# A count is shown only when it is known

2027-01-09

Status: current

## The problem

A failover may lose one second of a count. A leader whose disk or planner stalls goes on leading, and the log does not show for how long.
[The last rule](a-new-leader-knows-or-waits.md) asked hosts whether it had lagged, and left four faults.

- A host that was cut off just before the lag vouched for it (C132).
- A registration, seal, wait or cancel had to answer, so it gave a short count with a flag (OJ3).
- A look-up failed instead, for as long as a host was silent (OJ4).
- After 10 s a new leader gave up on a tenant whose reports lagged (N111).

## Options

| option | verdict |
| --- | --- |
| More witnesses among the hosts. | No number of them overlaps those that heard the warning. |
| Only the new leader's own memory of the last heartbeat. | A prototype passed C132's test. But that member may be the one that missed the warning. |
| Ask the members after the election. | A round trip and a new message, and the new leader's heartbeats have overwritten the answer by then. |
| **Each vote repeats what its voter last heard.** | Chosen. The voters are a majority already. |
| In doubt, still skip the hosts that the log lists as absent. | A restarted majority cannot know whether one had returned. So the list went, with the watch for returns and 64 renewals at each change. |
| In doubt, also wait for hosts that have never started. | A configured host with no agent would hide counts after each restart of a lone coordinator. Instead a host gets its first lease only once its start is in the log. |
| 0, or the saved figure, beside a flag. | A caller that misses the flag has a wrong count. |
| **-1, the reason, and the saved figure in another field.** | Chosen. |

We first withheld counts during every term's first reports. Ordinary failovers then showed -1 to jobs for a moment, and three tests of the coordinator met it. So after a leader that vouched, a call still waits for those reports, for 1.5 s of the term at most. Since 2027-01-10 it does so [only after a long gap](a-restart-delays-nobody.md).

## The rule

Each heartbeat and append says whether the leader **vouches**: the log has every byte that its hosts delivered over 0.9 s ago, and names the hosts that it still waits for. The next leader takes the newest such word among its voters, if a majority of the members remember one from that same leader.
Unless that vouches, it withholds each older count that may still rise, until every host that has ever started has been heard or removed.

**Why that is enough.** Let S be when the last leader stopped or lost its majority. Some message of it reached a majority less than 0.1 s before S, which is four heartbeats. A leader that manages none for longer is taken to have stopped then.
The voters that remember are a majority too, so one of them has that message or a later one. If the newest vouches, the log had all bytes from before S - 1 s, and the new leader has that log.
A term vouches only once it has saved its own hosts' first reports, so a short term in between casts doubt. In doubt, a host that is not waited for has never had a lease, and so was never in contact.

The first version counted a word from any earlier leader as memory. [A second reader](../measurements/a-second-reading-of-endings-and-counts.md) found that a deposed leader could then hide a member's restart.

## What the leader took for current

It dated a report by when it was read. A busy reader or relay made old reports look new, and the leader would have vouched for them. We found that by reading, and `TestCountsAreAsOldAsTheirReportsHoweverLatelyThoseWereRead` has the story.
A report now says how long after its lease it was made, which dates it on the leader's clock, and whether it has the grown counts. The log is as current as the oldest host in contact, and as the oldest ticket that is not yet admitted.

## The cost

After a restart of a majority, or a failover from 1 s to 3 s after a host fell silent, any dead host hides the counts of that moment's coflows until it is removed. That includes one that died long before, which the last rule skipped.
A host's first lease takes a commit longer. A report has two more fields, and has lost three.

## Two leads

**At 20,000 hosts, 3 of 24 counts broke `service_rollback`.** That leader's saved counts were 1.4 s old at the 99th percentile, and the load read its answers 115 ms late. The benchmark charged every answer after the kill to the new leader.
We delayed each checkpoint of 9e688bcb by 0.9 s and each answer by 0.1 s, and ran `bench control --agents 200 --coflows 300 --duration 3s --failover` three times. Two runs broke 1 of 20 counts, by 1.4 s.
Both calls had begun before the kill, and ended within 75 ms of it, before any agent had heard a new leader. So they were the old leader's answers. None of the other 58 was short.
The benchmark now leaves out only such an answer. The large run kept no times of its calls and was not repeated, so for that run this is the likely cause, and not a proved one.

**After an outage of 12 s, 15 of 601 flagged counts lacked over a second, and 7 of 16 failed blocks were still active.** We ran that load 25 times on 9e688bcb, on one to four cores.

| | runs | counts that lacked over 1 s | failed blocks that were still active |
| --- | --- | --- | --- |
| four cores, and the last look 7 s after the load | 8 | 0 | 0 of 195 |
| one core or less, likewise | 15 | 0 | 38 of 72 |
| one core, and up to 60 s more | 2 | 0 | 0 of 38 |
| this rule, on four cores and on one | 6 and 2 | 0 of those shown | 0 of 172, and 0 of 57 |

In the run that we traced, the first leader came 4 s after the outage, and three elections followed. The homes' cancels wait for their registrations, and were still on their way at the last look. So those blocks were late, and not lost.
The short counts did not recur, and their cause is not known. After such an outage this rule withholds a count until every host has been heard.
