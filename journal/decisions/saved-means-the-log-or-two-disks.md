# Saved means the log, or two disks

2027-01-10

Status: current, but for tickets, where [the quota is the record](the-quota-is-the-tickets-record.md)

## The problem

Three answers told a caller that something was safe while one machine had the only record of it.

| answer | its only record | what lost it |
| --- | --- | --- |
| a stream's success (A73) | the disk of its own host | that disk, with a hung leader or a cut |
| a block's `delivered` (K202) | the memory of its host | a reboot in a cut, or a long cut alone |
| a provisional ticket (K201) | the memory of its host | a reboot before the commit |

We had called the first a limit of the design. Two readers had rejected that proof: a success can wait for the log under a leader, and otherwise for another agent.

## The rule

A success and `delivered` wait for the log. Once no leader is in reach, they wait for the disks of two hosts. A host that reaches nobody waits, and its caller's time-out is the error.

The second host is a **custodian**. Any agent will do, since it needs no part in the coflow. It syncs what it is given, answers, and takes it to the next leader.
An agent asks two at once, so one of them is not the flow's other end, and twice as many in each 100 ms that brings no answer. It asks those first that it has heard last, since a partition leaves dead links up for a while.

A provisional ticket acknowledges nothing, and exists to spare a job the leader. So it waits only for its own host's disk, or for the commit if that is sooner. A custodian's copy follows in an outage, and nothing waits for that.

## What each path costs

These are counted, and not timed.

| path | before | now |
| --- | --- | --- |
| an engine's fetch, claim or seal | | unchanged |
| a provisional ticket, also an engine's | no sync | one append and one `fdatasync` of the home's disk, shared with others that come together, or the commit if that is sooner |
| a stream's success, under a leader | one sync at each end | no sync at the ends; a report, a commit and a lease for each end, shared by all flows that end together; the lease leaves with the next plan, within 2 ms in a small cluster |
| the same in an outage | one sync at each end | that, and beside it a round trip to two peers with a sync at each; the first success of an outage waits up to a second |
| `delivered`, under a leader | the seal's commit, for at most 250 ms | the seal's commit, for at most a second |
| the same in an outage | a write to memory | a sync, and beside it a round trip with a sync at the custodian |

Availability falls in three cases. A host that reaches no leader and no other agent finishes no stream and no `delivered` block. A host whose disk has failed gives no provisional ticket in an outage. A token with no quota on the host is never told `delivered` without a leader, since nothing shows that it is good.

In a large cluster a host's reports of successes are a quarter of the usual gap apart, up to 100 ms, and a save waits for the pieces of the checkpoint before it, up to 50 ms. We have not measured that, and the simulator does not model the wait.

## Options

**For the log.** An earlier trial waited for the next checkpoint, and a short flow took 100 ms in place of 3 to 7. The leader now saves the awaited coflows at once, with at most two such saves in flight.
They keep their places among the checkpoints, because each has only what has changed. A separate entry with the acknowledgements alone would have needed no order, but would have repeated the planner's rules for retries and counts.

**For when a leader is in reach.** The first version went by a lease that was older than 500 ms, as the file of acknowledgements does. That was a wrong guess: a quiet host gets a lease only about that often, so it would have turned to a custodian under a healthy leader.
Now the lease must have expired, or the caller have waited for a second. A late log then counts as absent for 5 s, or until it saves something, so that a stalled leader does not cost each flow a second.

**For the custodian's authority.** It could have been given the job's encrypted token, but could then have ended any of that tenant's coflows. The home signs the one call instead.
Acknowledgements need no signature, since any agent may report one. A custodian logs them as a sender does, so they are bounded, saved and repeated by code that was there. It then counts among the coflow's hosts.

**For `delivered`.** Deleting it would have been the least code, but it is documented, and a block could then not end in an outage. Saving the seal on its own disk mends the reboot, and not the long cut.

**For the ticket.** We wanted no sync on an engine's path, and found no sound way in the agent alone.

| way | why not |
| --- | --- |
| Sync behind the answer, or only in a known outage. | A loss of power just after an unnoticed cut still loses the ticket. |
| Sync a range of IDs ahead, and end all of it after a reboot. | The home cannot tell which were given, so each reboot would invent failed coflows. |
| Let the leader remember fenced quotas, and answer for their unused IDs with a reason. | It needs no sync, and covers a lost disk too. But the reason comes only with the fence, 11 minutes later, the name is lost, and the registry's format changes. |
| **Wait for the sync or the commit.** | Chosen. |

## What is left

The third way above would close what remains of K201: a ticket of which no leader hears before its quota is fenced. That takes a cut of many minutes, or the loss of the home's disk and memory before any other machine has a copy.
Two lost disks in one outage can still lose a success. So can one, if it is the home of a provisional coflow whose registration has no copy yet ([XG3](../bugs/endings/a-success-outran-its-registration.md)).

A second reader found that the first version [gave custodians the encrypted token after all](../bugs/security/a-custodian-got-the-token.md), and [added `accept_broken` to the seal](../bugs/endings/delivered-overruled-a-known-break.md). Both are mended.
Without that addition, a coflow that was `delivered` on `received` alone ended unverified if its host stayed silent. [A part of that](../bugs/endings/a-witness-spoke-for-other-hosts.md#what-is-left) remains of K202.
