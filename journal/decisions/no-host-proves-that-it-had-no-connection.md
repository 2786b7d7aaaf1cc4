# No host proves that it had no connection

2027-01-09

Status: current

## The problem

A coflow of connections was complete once every host that might have had one had answered its seal. That answer had to stay true for ever, so a host needed:

- a commit before the first connection of a ticket that did not list it;
- fences for the seals that it had answered, in a file in memory, with a note on the disk for its next boot;
- a count of removed hosts in each ticket, in case it had been removed itself;
- a delay of all its seals for pools' unread orders, and a look ahead into those orders.

Each was a proof of a negative, and each had a hole or a cost. A slow clock let connections past a fence (VB13). A booted or cut-off host refused good tickets in an outage (VB14, A88). One tenant's pool held up all seals for 5 s (U24). A bystander's restart spoilt a seal (U20).

Now only the job's word completes such a coflow. This entry is the agents' half of that rule.

## What an agent still does

It reports, unasked, that a coflow has connections open, and that one has broken. The first can delay an ending, and the second can fail it. Neither can complete it, so a report that is lost makes no answer wrong.
All four mechanisms are deleted, with about 1,300 lines of code and tests.

Doubts stay, although they now change only the reason of an unverified coflow. A block gives its word on the same judgement, and about a hundred tests read that judgement from the reason. With the word in their seals they would pass whatever the agents thought.

## A connection that outlives its coflow

The word can end a coflow in its seal's commit, before any host has heard of the seal. An ending used to reset whatever was open, which would now hit sound connections: a speculative task's fetch, or a pooled connection that has yet to be parked.

| option | result |
| --- | --- |
| Reset, as before. | Not built. A `complete` would lose bytes. |
| Move the connection to its tenant's standing coflow. | Not built. Both agents must agree on the byte at which it moves, with either of them down, and a tunnel has no way to change its flows. A claim's ticket proves no access to the standing coflow either. |
| Let it run free. | Not built. Any tenant could leave the scheduler by sealing first. |
| **Keep it in its coflow at both gates, as a late retry is kept.** | Chosen. The gates go on demoting it by its bytes, and no message is new. |

A host keeps such a coflow while it has a hold on it. After a second it also saves that the coflow has finished, since the leader may have forgotten how it ended by the time of the next agent's question. Saving at once would have cost nearly every coflow of Spark a write.

**Billing.** A first version had the receiver bill all that it received once it had heard of the end. Bytes that passed while only one host had heard were then billed twice, and the agent had to read the kernel's counts just before it took the news.
Now the coflow's count goes on rising for as long as the leader counts it, and only later bytes are billed apart. [The late retries](../bugs/counts/a-late-retry-is-in-no-count.md) have the same rule.

**New connections.** A host that has heard of the seal refuses them, as before. One that has not, or has forgotten, takes them, and they go on.
A pool's `move` is always taken. Its program writes without waiting for an answer, so a refusal is a reset, and only the deleted look ahead could tell a move before the seal from one after it. A window of 5 s was considered. It would have bought nothing, since a host forgets an unused coflow after as long.
Spark's executors used to learn from that refusal that their coflow had been sealed while they rested. They now drop their ticket when they rest.

## Outages (RG4, RG5)

[Only the log confirms](only-the-log-confirms.md) took away every answer that a home gave early, because the home could not know of other connections, seals or cancels. A block that shares no name needs to know of none. Its own word is the proof that its bytes have arrived.
So with `until="delivered"` it hands its seal to the home if no leader answers within 250 ms, and ends. It claims no acknowledgement of the seal, and its state is not `complete`.

Go's seals with `Received` go to the home too when their registration is not committed yet, which frees the slot. A seal without the word still keeps its slot: its flows may run, and the tenant would pass its limit.

## A wrong guess

The plan listed `client/fence.go` among the fences to delete. It fences late copies of a registration, and stays.
