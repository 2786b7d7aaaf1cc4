# Faults longer than every time-out

2027-01-05

Ten thousand seeds of `torture` had found nothing, and then tests from outside found eight ways to get a wrong answer or a stuck job. Nearly all of our faults lasted
under 3 s. Our jobs never died, retried or used a tunnel, no agent lost its disk, and no request outlived its caller. The bugs were where the faults did not go.

## The time-outs

| after | what gives up |
| --- | --- |
| 0.2 to 0.7 s | an election; an agent that catches up |
| 1.5 to 2 s | TCP between agents; a lease; a client on a silent coordinator |
| 3 to 5 s | a leader that hears no agents; an agent on a silent coordinator; a new leader waiting for acknowledgements; a flow whose reader has not come back; an agent's memory of an ended coflow |
| 10 s | handshakes of links and tunnels |
| 15 to 30 s | probes of idle links; a client's silent connection |
| 1 min | a flow on its peer; a stream on its agent; the leader on a host |
| 5 min | the registry's memory of an ended coflow; late retries |
| 10 min | a still coflow; a queued one; an idle link |

Tickets, their keys and certificates last for hours to years. Tests of `internal/auth/trust` move the clock for those.

Each seed now has one long fault, which lasts 5 to 20% longer than one of these, or for good. Brief faults and ordinary events go on meanwhile. Three choices aim it:

- **A long fault needs something that is still alive when the time-out expires.** So each workload gets two dozen narrow coflows that trickle for up to 90 s, and the fault strikes the hosts of one that is about to begin.
- **A change of leader restarts the leader's time-outs,** and the brief faults cause one every few seconds. In half of the seeds the long fault therefore meets none.
- **Events come in pairs:** a lower capacity and then a lost disk, or the restarts of two busy agents.

## Jobs that fail, and what counts as wrong

Until now a job that did not finish failed the run, and that was the whole check. With dead hosts some coflows must fail. We could have excused every job that a fault had touched, but
that would also have excused the bugs. So jobs now do what Spark's would. They retry a task only where a fault explains its failure, and register again if their coflow fails. Every job must still
finish, and the audit asks of each failure whether it had a cause. It also asks whether anything was still delivering at `complete`, whether an ending took more than 15 s of good health,
whether a writer was told of its reader's reboot, whether a refused name exists, and whether a host kept to a capacity that a lease had told it.

The decisions are the production ones: `reach.Judge`, `coflow.Attempts`, `Host.Learn`, `SaveAcks` and `RecallAcks`. The simulator models only the timers and sockets around them. It
has no tunnel handshake and no way back, and it keeps the receipts of a wiped agent valid.

## It finds the old bugs

Simulated, on the cores of `8d5730e`, before any of them was mended. Seeds 1 to 100 had 7,628 faults on 4 to 8 hosts at 25 Gbps, and 98 failed. With the old mix, seeds 1 to 20 pass on the same build.

| bug | seeds that showed it | named faults, on 4 hosts at 100 Mbps |
| --- | --- | --- |
| complete while a tunnel delivers | 4 | complete after 59 s of a tunnel of 90 s |
| a refused registration exists | 93 | found by name after the heal |
| a retry on another host fails the coflow | 34 | |
| completion ends a retry | 3 | on the same host and on another |
| an empty or old disk overruns a lowered capacity | 23 | at worst 2.04 times the capacity, in the first 40 seeds |
| a moving coflow fails because its hosts are unheard | 10 | after 60 s, with the leader cut from the agents or the hosts from the leader |
| an ending waits up to a minute or so, as for a dead bystander | 14 | a tunnel of 1 s takes 57 s |
| a writer hangs after its receiver's reboot | 49 | a flow of 5 s takes 608 s |
| a coflow that succeeded waits for minutes | 16 | a flow of 1 s takes 607 s |

The two rows about waiting are told apart only by their length, and some of their seeds may be an error of the simulated job's, described below. The named faults have no such doubt.
They are `TestLongFaultsAndSecondEvents`, which takes a few seconds. Eleven of its twelve cases fail on the old cores. The other, a receiver that stays dead, always worked.

On real processes (emulated, 8 hosts at 25 Mbps) we took three mends out again: the fence on registrations, the word that a flow has had a reader, and an agent's catching up. One `bench run` with
`late-requests`, `reboot-host`, `lower-capacity` and `wipe-agent` then showed all three: two refused coflows existed, two writers waited for 103 s, and a port ran at 206%.

## What it found after the mends

**A writer still hung after a reboot, in 2 seeds of 80.** The sender's agent remembered that the flow had had a reader, but not across its own restart. In the simulator that needed a flow with no acknowledged
byte. On real processes the hole was far wider, since a client hears of acknowledgements only every 2 MB. We weighed three cures:

| cure | why not, or why |
| --- | --- |
| Every flow that is taken over waits only 5 s for a reader. | A restart would then fail flows whose readers are merely late. |
| The agent tells the writer at its first byte. | It wakes the client once more for every small flow. |
| The agent tells it within 250 ms, if the flow is still open. | Chosen. A flow that both faults strike within that time still waits for its coflow to end. |

**An agent that was back within 10 ms overran its port,** in 1 seed of 650 at 25 Gbps and 3 of 900 at 100 Mbps, by up to 126%. Its new gates knew nothing of the last ones' 100 ms. Brief faults had
never been shorter than that window, and our real agents restart in 12 to 50 ms. We could have started each gate with a full ledger, but the agent already waits at its start, to catch up. So that wait now lasts at least 100 ms.

**A coflow of tunnels completed with a count of 0,** in 1 seed of 700. Only entrances vouch for its end, and only exits counted its bytes. Its final count is now at least what its senders have reported. The same goes for aborted attempts at a receiver that is unheard.

**On real processes, an agent needed 2.7 s to serve again after a pause of 71 s,** in 1 of 17 runs of `--faults random` (emulated, 10 hosts at 25 Mbps, on a saturated machine), and that broke `progress` and `tenant_share`.
Its peers had begun a handshake every 400 ms, its kernel had accepted them all, and it answered each, though the callers had long gone. It now drops a connection whose caller has hung up. With a pause of 56 s
on 16 hosts at 10 Mbps and a quieter machine, the worst shortfall of a share fell from 0.51 and 0.69 s to 0.10 and 0.11 s. The simulator has no handshakes, and could not have found this.

**A coflow stalled for 1.01 s across a restart,** in 2 seeds of 150 on the rewritten gates. A fault only stops a stall's clock, and the receiver began its wait for a probe afresh. Part of that was the simulator's
doing, whose agents waited out their catching up even when a leader answered. A real agent does so with no leader and a silent peer, so a coflow whose flow opens again is now probed at the next review.
So is a retry, which showed the same sum in one more seed. A later wave that opens at a new receiver during such a fault could still do so.

**An exit may still drain when its coflow completes,** in 4 seeds of 900. Its entrance's agent had restarted, and so vouched for nothing being open, while the exit was unheard. The tunnel was broken by then, and its
program had seen the reset. To wait for every host after such a restart would let one dead bystander hold the coflow, so we left it, and [say so](guarantees-and-their-evidence.md#complete_after_ack).

**An agent with an old disk overran a lowered capacity when nobody could tell it,** in 1 seed of 700. It was cut from the members, two of its three peers had been cut off since before the change, and the third had just lost its own disk.
It cannot tell that from a cluster in which nothing has changed, where it must make progress. The mix now leaves one witness, as it leaves a majority of the members their disks. That narrows the test, and the guarantees state the assumption.

## What is left

The goal was 2,000 seeds without a breach, and we missed it. On the rewritten gates at 100 Mbps (`torture --scale 250 --count 2000`, at `79654cd`) three seeds broke a promise of fairness:

| seed | breach | what we saw |
| --- | --- | --- |
| 1256 | a share 1.08 s short | `squeeze` with a slice of 40%, in a window that begins 12 s after the last fault |
| 1986 | a share 1.44 s short | `peak` with a slice of 25%, in a window that begins 6 s after the port's host has left the floor |
| 1267 | a stall of 1.02 s | `greedy` with a slice of 1%; one of the coflow's two receivers is killed, and a healthy flow to the other gets no byte |

They passed a few commits later, which showed only that the dice had moved. So we tried each mend on `79654cd` itself.

- **1267:** the coflow had long been still at one receiver when its backlog at the other began, and there it waited its turn for a probe. A gate now probes a new backlog at once, and the seed passes.
- **1256:** a lead that some of a tenant's flows had built up kept the whole tenant from its slice. Such a lead is now forgiven, and the seed passes.
- **1986** is not mended, because we think the audit is wrong. The flow's producer was the limit, on a path of 10 ms: the flow delivered all that it had, with 25 KB in hand, and the audit owed it more than was ready in that window. Nobody else has checked that, so the audit is unchanged.

With both mends, at `9637cab`, the same 2,000 seeds had two other breaches: a share up to 1.9 s short on seed 1465, and a stall of 1.07 s on seed 1714. So the mends were real, but the rate has hardly moved.
[A later entry](the-tail-of-the-torture.md) has their causes, and settles 1986.

## Our own mistakes

- A simulated leader that was paused when its cut from the agents ended never heard from them again. That failed one more of those seeds, 1718.
- The first simulated job named in its seal a host on which its tunnel had never opened, because the host was dead. The coflow rightly waited for that host.
- After a reboot the simulated host accepted a flow that it had already delivered, and the audit rightly called that a duplicate. No task starts again by itself.
- The audit expected a restarted agent to count bytes that only a reader could have proved, after that reader had exited.
- The audit expected a coflow's final count to include a retry that began after it had completed.
- The audit held a host to its full share from a second after its capacity was raised, though no leader could yet have told it. The excuse now lasts until one can.

Seeds that tests and documents name must keep their faults. So the old mix stays as `brief`, and a test pins its draws. Twenty of its seeds gave the same count for every check before and after this change.
