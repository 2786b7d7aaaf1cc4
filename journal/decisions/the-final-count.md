# The last bytes of a coflow

2027-01-04, with additions on 2027-01-05

Status: superseded by [A count rises after the end](a-count-rises-after-the-end.md). Its marks and receipts remain.

A complete coflow should show all the bytes that it delivered. [The black-box audit](../measurements/black-box-audits.md#findings)
found one that showed 0 of 39,417. Its count was the sum of what receiving agents had reported, whereas it could complete on
the word of senders, so that a dead receiver would not hold it up for ever. A first repair made a sender's word wait half a
second. That left every receiver that was restarted, or paused or cut off for longer, and the audit had to exempt them.

## Options

- **Wait for the receiver.** A restarted agent has lost its count for good, and a job would wait a minute for one that is
  cut off, for the sake of a statistic.
- **Let the sender pass on the receiver's count**, which its last message to the sender could carry. That is exact for a
  receiver that is cut off, aborted attempts included, and needs nothing new in the log. But an agent that restarts in the
  middle of a flow takes with it what it had not reported, and nobody else knows how much of the flow that was.
- **Add up the sizes of the acknowledged flows.** Both ends know a size, and so does the receiving client, which repeats
  its confirmations to a restarted agent. The sum cannot exceed what was sent, unless a client [lies](#receipts) about its own flow. It leaves out aborted attempts and
  tunnels, which the receivers' counts have.

We take the larger of that sum and the receivers' counts. Adding the shortfall to the counts instead would count it twice
when a receiver came back.

## Across a failover

A checkpoint names acknowledged flows, and not their sizes. A sum in it would need a new version of the log, and care:
checkpoints merge in any order, and one can be lost while the next is kept. But agents keep their acknowledgements until a
coflow's end is durable, and repeat them to a new leader. So that leader does not complete a coflow on a checkpoint's word
until it has heard each flow's size, or 3 to 4 s have passed. With living agents that costs no time.

What is left: the unreported bytes of an aborted attempt or a tunnel, on an agent that dies or is cut off. And, if a
receiver has lost its count, a flow of which neither end speaks to a new leader in time. The audit's exemption is gone.

## Receipts

The audit then confirmed flows that never were, and got a complete coflow of 4.6 EB. We had written that an agent cannot tell such a claim from one about its predecessor. Checking
confirmations would not have been enough, either: a reader and a writer that both "resume" at byte 2^50 finish a flow of that size by the ordinary path.

- **Bounding a size by the port's speed and the coflow's age** leaves a lie of any plausible size.
- **Asking the sender's agent** is asking the same tenant, once that agent has restarted too.
- **Saving offsets in the agent** puts a disk on the path of every frame.

So the client carries the proof. Each delivery comes with 64 bits of an HMAC of the flow and the offset, and a reader shows the last one to a new agent. At first the secret was drawn once and kept in the agent's
state. The [black-box audit](../measurements/black-box-audits.md#the-fourth-audit) wipes agents' disks, and all three of its runs then had complete coflows that showed too few bytes, one of them none.
Now the secret follows from the host's key, which an agent cannot run without, and the state keeps only the last four, for renewals. A flow whose receipt is wrong still goes on, since its host may only have lost those, but it gets no more receipts and is acknowledged with a size of 0. The agents' own counts then stand.
`TestAFinalCountIsWhatWasDelivered` tells both lies, and kills an honest receiver three times. It fails if every receipt is believed, and if none is.

## Counting a byte once

The leader adds up the counts of an agent's incarnations. An agent counted a frame as it arrived, and its successor goes on from what the client holds, so whatever died with the agent was counted twice.
[The fifth audit](../measurements/black-box-audits.md#the-fifth-audit) saw a few frames of that. We had the agent flush its clients before each report, and believed that little was left. But a flush only starts a write. With a client
that has stopped reading its socket, an agent holds megabytes: counting on arrival, the test for this case gets 15.8 MB for 9.6.

- **Hold the report until the write is done.** One stopped client would cost its host the lease.
- **Count what the client says it holds.** That is never too much. But a client speaks once a stride, so a slow flow would miss the promise's second. The agent would have to ask, which wakes every client, and one that was
  paused after its application had read would still be counted short.
- **Let the successor skip all that its predecessor may have counted.** That loses bytes which were delivered and never counted.
- **Count a frame when the kernel has taken the last of it.** A Unix socket keeps what was written after its writer has died, and so does shared memory.

We took the last. It is the one point that both bounds agree on: an application cannot have read a byte before it, and a flow cannot resume before it, since the client dials again only when it has read its socket to the end. It costs no
message, and the flush is gone. The agent notes where in the connection each frame ends, and compares that with what has been written each time it steps its core. Gates demote by their own grants, as before.

Three details would each have spoilt it. A connection added up its writes only at the end of a batch, and a batch can be stuck half way for ever, so it now counts each system call. A reader that had been aborted ignored
the frames still in its socket, and then introduced itself to the next agent from too far back. And a confirmation can overtake the note of its flow's last write, so it counts all that is left.

A sender counted again what it sent again. Senders' counts are never added up, and only raised a coflow's busiest port, but they now count each offset once too.

The simulator had no such window, because its agents handed frames over at once. Nor would its audit have objected: it took a byte that was sent twice for two. Now half of the readers that rest leave their frames in the agent,
and the audit goes by offsets. With the old way of counting, 9 of `torture`'s first 40 seeds then fail, and with the new none. `peak` on 100 simulated hosts has the same small p99 (3.20) and mean CCT (706 ms) as before.

What is left: a program that starts an attempt again from byte 0, after it and its agent have both died, is given those bytes again, and they count again.

## What a dead agent never reported

A killed agent takes up to 200 ms of counting with it. We thought that the promise excused this, since those bytes were delivered as their agent died. But they are only in the client's buffer then. The audit had an application
read them five seconds after the restart, and killed the leader five seconds later. The next one showed 132,500 bytes of 160,000.

The readers know, and already show receipts to the new agent. So that adds up the offsets that are proved to it, each attempt once, and reports the sum beside its own count. What should the leader do with it?

- **Raise the new incarnation's count by the shortfall.** That needs nothing new in a checkpoint. But if the dead agent's last report then turns up, perhaps at another leader, its bytes count twice, and incarnations have no order by which to refuse it.
- **Keep one total for each host.** It would forget aborted attempts at each restart, and so could fall below what had been shown.
- **Keep both, and take the larger.** The sum of the incarnations is never too much, and nor is one agent's count plus what was proved to it. Each only rises, so reports and checkpoints may come in any order.

We took the last. The second figure is saved as the count of a reserved incarnation, so the log's layout is the same, although an older build would add it to the others. Only a coflow that has lived through a restart has one.
For the rest the leader tests a flag that fitted into a use's padding, and a column that is not sent when it is 0.

A flow must be inherited once. The agent knows a repeat by the flow's outcome, and outcomes are forgotten beyond 24 MB, so from then on it takes no more proofs for that coflow. Too few is the safer error.

The audit used to excuse all bytes from before a restart, unless their agent lived for a second more. Now it seldom does.
Without the proofs, 5 of `torture`'s first 40 seeds then fail, and with them none of the first 150. A report from one of 10,000 hosts costs the leader 19 to 21 µs, and cost 19 to 23 before (`BenchmarkHeartbeat`, three runs each, shared machine).

## Bytes that nobody can prove

Bytes for which nobody holds a receipt are in the first figure only, and hid as much of a shortfall. The audit showed it: abort a flow of 200,000 bytes first, and the loss above is back. We had looked at this and built nothing.

- **Have the client keep the receipts of failed flows.** That does nothing for a tunnel, or for a client that has exited.
- **Let a receipt carry its agent's count of the whole coflow.** That misses what two clients were given at the same moment.
- **Save a count for each flow.** That is exact, and as large as the flows are many.
- **Count such bytes apart.** We had called this unsafe, since a reader that never heard of its abort proves them too. But the agent can tell when it has heard.

We took the last. An agent reports as *spent* the bytes, its own or proved to it, that no successor will be shown, and the leader adds the predecessors' to the second figure. Bytes are spent at once if their flow is a tunnel's or gets no
receipts. Those of a failed flow are spent when the kernel has taken the word of its failure, by the argument that counts a frame. A client's confirmed flows are spent when it hangs up, which ours does only after forgetting them.
When it is the agent that hangs up they are not, for the client may take them to the next one. We first told the two apart by the reader's error, but closing a socket can show its own reader an end of file.

The hard part was the word "predecessors". A dead agent's late report includes bytes that its successor has since spent, and incarnations have no order. A counter on the agent's disk can be wiped, and clocks can step.
But a report names the last lease that its agent took. If the leader wrote that lease after it last heard from any other incarnation, this one has outlived them all. Only such a report gets the addition. An agent's first comes before any lease,
so it repeats its proofs with each heartbeat. Without this rule the test of late reports counts 613 bytes of 597.

Spent bytes are saved like counts, since their agent may die with the leader. They go under the host's number with its top bit set, so the log's layout is again the same. An older coordinator would add them to the service,
but older agents report none, and coordinators are upgraded first. The leader pays 8 bytes for each use and one comparison for each mention. A host on which a coflow has tunnels has two counts in a checkpoint instead of one.

The audit's test now has an aborted flow, an exited client and a tunnel. Without the addition they show 301,250, 308,750 and 296,883 bytes of 360,000, and with it every byte (emulated, one run each, shared machine).
We had expected the tunnel's 200,000 bytes and found 200,008, for each connection begins with 8 of its own. The simulator's audit now excuses a host only if such bytes arose within a second of a fault. `torture`'s first 150 seeds pass,
but they also pass without the addition, so they are evidence only against counting too much. `peak` on 100 simulated hosts is unchanged (3.08, 703 ms), and a report from one of 10,000 hosts costs 16 to 20 µs, against 16, 19 and a disturbed 53 before.

[What is left](../measurements/guarantees-and-their-evidence.md#known-limits) is mostly what fails or exits around the very time of the agent's death. One thing got worse: a client that is written to keep its receipts can have the same bytes spent by each agent in turn.
Refusing that would take state that outlives an agent. It needs a restart for each repeat, and demotes only the liar's own coflow.

## Counts that no leader heard

2027-01-05. We had written that what is left is at most one interval between reports. That was wrong, because with no leader the interval is the whole outage. An audit from outside rebooted a receiving host with its reader, so that the attempt's
bytes were reported but never spent. The retry ran through an outage of 10 s, and its agent restarted. The reader proved every byte, but the dead attempt's bytes hid them all. Two such outages left the count 3.06 and then 6.02 s behind (emulated, one run, shared machine).

- **Call a dead agent's bytes spent if nobody proves them to its successor.** A paused reader may prove them to a later one, and they would count twice.
- **Put the incarnation that began a flow in its receipts.** That separates the attempts of different agents. It does nothing for two flows of one agent, or for a tunnel.
- **Set each proof against its own flow's count.** That is exact, but takes a count for each flow in every report and checkpoint.
- **Hand one total for the host from agent to agent.** One lost disk would break the chain for good.
- **Save each incarnation's counts beside its acknowledgements.** The agent writes that file anyway, when it stops and while no leader answers.

We took the last. The successor puts the counts in its full reports, and the leader takes them as it would a late report from the dead: by the maximum for each incarnation. So a copy or an old disk adds nothing, and checkpoints keep their layout.
It also covers tunnels, which have no receipts. The same replay now has no breach, and a worst rollback of 0.00 s in both of two runs; without the reboot it had 0.26 and 0.32 s (emulated, shared machine).
A run of random faults from the same audit had coflows up to 1.3 MB short before. It still fails, with one that is 194 KB short of 92 MB (emulated, one run each). We did not trace those bytes to a fault.

It is a bound and not an exact count. A kill still loses what came after the last write, and a lost disk loses the outage, if other bytes hide the proofs. And a receiving agent now rewrites its file four times a second throughout an outage, where before it did so only as flows finished.

## Long seals

A lease takes seals up to 4,096 ranges, and a quiet host gets five leases a second, so the last of 400 such seals took 68 to 140 s. Having the agent report sooner would pace each host by its own link, but one tenant's seals on every
host would then multiply the leader's work tenfold. So each of the leader's eight desks gives an extra lease at most every 25 ms, and none to a host that has not answered a lease of the last half second. The same test now takes 10.6 s
(emulated, one run, shared machine). Hosts of one desk share those leases, so on a large cluster such a tenant gains little.

## A side effect

Since a sender's word now brings the bytes with it, the leader can believe it at once, and the wait moved to the sender.
Most coflows end within that half second, and then the sender says nothing. Before, every flow was acknowledged twice.

## Bounds

The leader and the agents remember every flow of a coflow until it ends, and nothing limited their number. A seal may now
name 2^24, and a coflow fails, with the reason, once it has acknowledged more or its IDs are too scattered to be sealed.

An agent's bounds were by tenant and by coflow, and so were none. Floods of 12 s through its socket gave these peaks (emulated, one run each, shared machine):

| flood | before | now | a neighbour's worst 100 KB, before and now |
| --- | --- | --- | --- |
| one tenant's confirmations | 384 MB | 81 MB | 0.69 s; 0.11 s |
| four tenants' | 1,236 MB | 97 MB | 0.78 s; 0.11 s |
| aborts in 200 coflows | 1,204 MB | 88 MB | 0.13 s; 0.10 s |

We first lowered the limit to 400,000 flows, but a million must be able to reach a new leader, and a test said so. So the limit stayed and the cost went. An acknowledgement took 32 bytes, and again in the queue for the
leader. Now it is three varints in its coflow's log, and the queue is an offset. Each coflow gets an equal part of a report. A tenant may keep as many as the host still has room for, which is 2 million
for the first, 1 million for the next, and 4 million in all. The outcomes of flows share 24 MB, and the tenant that has most forgets its older ones.

A host can still acknowledge a flow that it never had. The leader could insist that the host has reported the coflow, but
a liar would report it. It would take a seal that names each flow's receiver, which is as large as the flows are many.
