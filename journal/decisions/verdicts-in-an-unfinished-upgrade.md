# Verdicts in an unfinished upgrade

2027-01-09

Status: superseded by [Nodes speak one protocol](nodes-speak-one-protocol.md)

## The problem

[Committing what can change a verdict](committed-before-it-starts.md) needs protocol 13. Until `upgrade finish`, a leader of this release could still complete a coflow falsely (AB5):

- A ticket of an older build works on any host, and the log cannot say which tickets do.
- An older agent begins retries unasked, and keeps no fence. A newer one begins them unasked too, until it has a lease from a newer leader.
- The log has one record for all attempts at a flow, in which a failure ends the wait for every lower one.

## Options

| option | result |
| --- | --- |
| Keep the released rule until `finish`. | What we had. It gives wrong answers. |
| Every verdict hears from every host. | Not built. Each agent's restart would leave every open block of the cluster unverified. |
| Write "any host" into the old log, as a host's number. | Not built. An older leader would take it for a removed host, and could still sign such a ticket with no record. |
| `finish` makes any host an entrance of every open coflow. | Built earlier. It failed blocks whose tickets the same leader had just seen (OE1). |
| **The leader keeps in memory what the log cannot hold, and asks every host where it does not know.** | Chosen. |

## The rules

- A seal of connections asks every host, unless its job vouches, or this leader has seen all of the coflow's tickets and each lists its hosts.
- A coflow of streams completes only once every host has told this leader all that it has. An older agent must report again after the last flow has arrived. So must one whose answer to a seal counts.
- The leader tracks each attempt in memory. The old log gets beginnings and deliveries, but no failures, which agents repeat to each leader.
- `finish` marks the active coflows, which keep these rules until they end. We first let it end them, [which was wrong](../bugs/counts/finish-forgot-a-cut-off-host.md).

## The cost

Until `finish`, **one silent host holds up every coflow of streams**, if it ran the older release or this leader has not heard it. They fail as abandoned unless it returns or is removed, and their reason says so.
[No rule avoids both that and the wrong answer](which-retries-need-a-leader.md#no-rule-gives-all-three). While older agents run, a completion also takes up to two more heartbeats.

A block with an older ticket is unverified if any agent restarts during it. So agents are now upgraded before coordinators. A failover has the same effect on the blocks that are open then.

## What is left

A leader of release 0.3.0 judges by its own rule. An independent tester saw 7 of 365 coflows complete during a retry, with the releases mixed at random. We ran that load again, for 80 s each:

| coordinators | agents | coflows | completed during a retry |
| --- | --- | --- | --- |
| this release | mixed | 163 | 0 |
| 0.3.0 | this release | 169 | 2 |
| 0.3.0 | 0.3.0 | 354 | 6 |

An agent cannot hold a retry for it, since that leader never says what it has saved. A second reader noted that it could refuse retries instead, which is untried. Nor does a leader know of an agent that is rolled back while it is cut off.
`finish` is the operator's word that absent hosts run no older agent with a later job.

The simulator had founded its clusters in protocol 12 all along. We noticed only when these rules made its runs with dead hosts fail, and it now uses the newest, as a real new cluster does. Those failures are the open bug [AB6](../bugs/counts/others-faults-fail-coflows-in-an-upgrade.md).
