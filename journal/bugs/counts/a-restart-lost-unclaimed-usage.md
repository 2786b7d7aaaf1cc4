# An agent's restart lost the usage of unclaimed traffic (U12)

2027-01-09

**Found by.** [An independent reader](a-failover-lost-unclaimed-usage.md).

**How it showed.** 2 MB moved in an outage, and their receiver's agent was killed. `usage` had none of them. Any restart lost the last few seconds.

**Cause.** Batches that the log lacked were only in the agent's memory.

**Fix.** The agent appends them to its file `acks` four times a second, and when it stops. Its successor sends them under their old names, before any of its own.
A lease now names the host's last batch in the log, whichever agent counted it. If the disk knows nothing of that agent, it is an old one, and its batches are dropped, since they may have been counted.

**Cost.** A host with such traffic appends and syncs four small records a second. A lease is about 10 bytes longer.

## What moved while an agent was down

That left a hole. The receiving agent billed these bytes, so nobody billed what moved while it was down: 0 of 100 KB in the test.

| option | verdict |
| --- | --- |
| A pinned sum for each user, which the programs add to | Not built. The server's kernel has no slot for a connection that no agent has taken up, and cannot know its owner. On the client's host it would add work to every packet, and a new map of the programs changes their layout, so an upgrade would let all connections go. |
| Go on billing at the receiver, and have the sender bill the gaps | Not built. The sender cannot know what a killed receiver had billed. |
| **The opener's host bills both directions, from its slot** | **Chosen.** The slot has TCP's own totals, the user and the cgroup. |

The guess that "the kernel forgets a connection that ends meanwhile" was wrong: only an agent frees a slot. So all that a successor lacks is how much has been billed, and a pinned array that no program reads keeps that.
The tests used to allow a tenth too little. They now demand the exact number, with either agent down, or both.

**Bytes under way at a claim.** We first accepted that these go unbilled, as a round trip's worth. A second reader measured 3 to 44 KB of 4 MB, in 10 of 20 runs, and that is a wrong answer all the same.
The same reader had found that nothing at all was billed while a released claim waited for one unread byte.

| design | short, with no fault |
| --- | --- |
| Discard what moves while a program's claim exists | up to everything after a release |
| Also subtract a closed claim's bytes, from a first measure at its close | 3 to 44 KB of 4 MB, at the claim's start |
| Also follow the bytes before the claim's start | 81 KB of 40 MB, at releases and second claims |
| **Subtract each claim's part from its start, and wait while that is unknown** | **0 of 40 MB, also if the server's agent is killed** |

The first three each threw bytes away at a border, and each patch moved the border. The last is one rule, and is shorter than the two before it.

## A kill of the opener's agent (RL3)

2027-01-10. With that agent killed five times in 4 s of traffic, 7 to 9 MB of 40 were not billed. A test with three kills had 0 of 2.4 MB, and 2.1 of 3.2 MB around a claim.

**Causes.** There were three.

- The kernel's cursor advanced with each visit, and the book reached the disk four times a second.
- The successor did not know how much had been subtracted for a claim, so it gave up all that had moved while it was down.
- Before a host's first lease, its bytes had no batch's name, and were not saved at all.

| option | verdict |
| --- | --- |
| Advance the cursor after the append | Not built. A kill between the two, or after a report, bills twice. |
| Tag each cursor with the book's version, and undo those that the disk lacks | Not built. Reports and the freeing of slots would wait for the disk, and an old disk would bill twice. |
| **Keep the book beside the cursors, and commit both with one store** | **Chosen.** They last equally long, and the commit needs no system call. |

The commit comes before the step that may report its bytes, so a batch never changes once it has been sent.
A bill now says how many bytes are settled, and a claim's part is added only when its note goes. Until then any agent measures the part afresh, so the case of a restored claim is gone.

**Cost.** A step in which something was billed encodes the book once. The kernel keeps 72 bytes for each slot, and 512 KB for the book.

**Limits.** A crash of the host loses the kernel's copy, and so the last quarter of a second.
A claim that the other host never answered still forgoes the bytes that moved while it waited, since that host may have counted them for the coflow. If its agent is killed in that wait, those include what moves until the next has started.
That is LB2, and `TestUsageHasWhatMovesAfterAnAgentDiesWithAClaimUnanswered` shows it: 0 of 100 KB are billed. Three trials in which the claim ended before any kill of its own agent were billed exactly.
We thought that a mend must ask the other host what it has counted. [It does not](an-unanswered-claim-left-bytes-unbilled.md).

## A Service with one port listed

It ran free, unseen. With only its `port` listed, the agent took it for a server outside the cluster. With only its `targetPort`, the kernel never looked at the SYN-ACK.
Now the kernel reports a pod's connection whose server names its host and sees other addresses. The agent asks the host's connection tracking for the real port, and counts an escape that names the remedy.
Scheduling it instead would need the server's agent to take a port that its operator has not listed.

**Tests.** `TestUsageSurvivesAKilledAgent`, `TestUsageIsExactThroughKillsOfTheOpenersAgent`, `TestUsageHasWhatMovedWhileAnAgentWasDown`, `TestUsageHasEachByteOnceThroughClaimsAndRestarts` and `TestAServiceWithOnePortListedIsAnEscape` in `agent/inplace`, and `TestUnregisteredBytesAreCountedOnceThroughRestartsOfTheirAgent` in `coordinator`.
