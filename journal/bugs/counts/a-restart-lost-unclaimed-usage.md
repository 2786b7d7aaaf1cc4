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

**Limits.** A kill loses what was billed in the last quarter of a second. It cannot bill a byte twice.

**Bytes under way at a claim.** We first accepted that these go unbilled, as a round trip's worth. A second reader measured 3 to 44 KB of 4 MB, in 10 of 20 runs, and that is a wrong answer all the same.
The same reader had found that nothing at all was billed while a released claim waited for one unread byte.

| design | short, with no fault |
| --- | --- |
| Discard what moves while a program's claim exists | up to everything after a release |
| Also subtract a closed claim's bytes, from a first measure at its close | 3 to 44 KB of 4 MB, at the claim's start |
| Also follow the bytes before the claim's start | 81 KB of 40 MB, at releases and second claims |
| **Subtract each claim's part from its start, and wait while that is unknown** | **0 of 40 MB, also if the server's agent is killed** |

The first three each threw bytes away at a border, and each patch moved the border. The last is one rule, and is shorter than the two before it.
Only a claim that an earlier agent began, or that the other host never answered, still forgoes bytes. With the opener's agent killed five times in 4 s of traffic, 7 to 9 MB of 40 were not billed, as the last quarter second before each kill is not (RL3, with no marked test).

## A Service with one port listed

It ran free, unseen. With only its `port` listed, the agent took it for a server outside the cluster. With only its `targetPort`, the kernel never looked at the SYN-ACK.
Now the kernel reports a pod's connection whose server names its host and sees other addresses. The agent asks the host's connection tracking for the real port, and counts an escape that names the remedy.
Scheduling it instead would need the server's agent to take a port that its operator has not listed.

**Tests.** `TestUsageSurvivesAKilledAgent`, `TestUsageHasWhatMovedWhileAnAgentWasDown`, `TestUsageHasEachByteOnceThroughClaimsAndRestarts` and `TestAServiceWithOnePortListedIsAnEscape` in `agent/inplace`, and `TestUnregisteredBytesAreCountedOnceThroughRestartsOfTheirAgent` in `coordinator`.
