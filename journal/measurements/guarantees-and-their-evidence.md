# The guarantees, their evidence and the bugs found

2027-01-04, with additions on 2027-01-05

This was the page on the guarantees until that was cut down to a specification. It keeps the evidence, the tests of each promise and the bugs that the checks caught. [Guarantees](../../docs/guarantees.md) says what is promised now.

Shufflefair makes nine promises. This page says what each one means, what it assumes, how it is checked, and which bugs
the checks have caught. Bytes are payload bytes throughout.

You can check them yourself. Every `sim` and `bench run` report ends in the nine verdicts, and a recorded run can be
audited again later:

```text
shufflefair workload peak --hosts 20 --length 70s > peak.jsonl
shufflefair bench run peak.jsonl --scale 500 --faults random --record run1
shufflefair audit run1
```

The audit (`internal/lab/audit`) shares no logic with the scheduler. It sees what the gates granted, what the
applications wrote and read, what the clients were told, and which faults were injected. A verdict has the number of
things that were `checked` and the `worst` figure beside its limit; a violation names the port, coflow or tenant and the
time. **A promise with `checked: 0` is neither passed nor failed**: `service_rollback` needs a failover, `floor` an expired
lease, and `tenant_share` a run of 60 s.

| exit code | |
| --- | --- |
| 0 | No promise broke. |
| 1 | A promise broke, or a coflow was left unfinished. `held` is false whenever there is a violation that no stall excuses, in a void run too. |
| 3 | Nothing broke, but the run is **void** for some promise, and a note says why: the machines stalled too much, the clocks do not agree, the search for a linearizable order ran out of time, or a figure is [too near its limit for the record to decide](#what-the-audit-cannot-see). |

`TestPromisesHoldUnderFaults` in `internal/lab/runbench` makes such a run on real processes as part of `make test`.
Under each promise, the first test named is the audit's own. It plants a fault in a record for each clause and sees it
caught, and has records that come just short of a fault and must pass. The others test the system.

[A black-box audit](black-box-audits.md) of our own checks the same promises from outside, with separate code.

Its sieges and strains need many cores and minutes each, so the simulator plays them too, with the same timing and load, as part of `make test`: readers
that rest, sip or give up, swarms of tiny flows, paths that grow to 300 ms, and agents that keep being stopped.

```text
go test ./internal/lab/sim -v -run 'Sieges|TestSlowHosts' -slice 0.4 -seed 2
```

## The evidence so far

Each cell gives how many things were checked, and the worst figure where a promise has a margin. None of these runs had a violation.

| | simulated: `shufflefair torture --brief --count 10000` | emulated: 38 runs of `bench run --scale 250 --faults brief` | limit |
| --- | --- | --- | --- |
| commit | `6d6afc6`; the 3,300 seeds with a slice over 20% at `5f6c310`, which changes only those | `e8bea5f` | |
| load | mostly `peak` and `greedy`, on 4 to 8 hosts | `peak` and `greedy` with `--hosts 20 --length 70s` | |
| faults | 444,530 | 1,990 | |
| `exactly_once` | 83,360,010 | 438,095 | |
| `complete_after_ack` | 41,471,863 | 156,079 | |
| `registration_durable` | 184,787,581 | 700,146 | |
| `no_silent_drop` | 103,930,374 | 291,859 | |
| `service_rollback` | 31,148,266; 0.619 s | 137,610; 0.46 s | 1 s |
| `port_capacity` | 19,779,910,395; 1.049 | 81,816,003; 1.049 | 1.05 |
| `floor` | 945,158,644; 0.985 | 591,130; 0.994 | 1 |
| `progress` | 33,663,344; 0.715 s | 139,870; 0.80 s | 1 s |
| `tenant_share` | 320,942,140; 0.788 s | 3,499,471; 0.20 s short | 1 s |

A 39th emulated run was still going when its machine was shut down. Four more at `91480bb`, with 203 faults, had no violation either. At `d820fa0`, 5,187 seeds from 1 on had none, with at worst 0.65 s of a share short,
nor had `torture --brief --seed 20001 --count 400 --scale 250`, on slow ports. At `fe8c0bc`, which keeps the two promises of fairness in a new way, 1,896 seeds from 1 on had none: at worst a stall of 0.62 s, and 0.48 s of a share short. There are also [a black-box audit](black-box-audits.md), and
[runs on real machines](measurements.md#on-real-machines), some of which did break a promise.

**With [long faults, dead hosts, tunnels and retries](longer-than-every-time-out.md), 3 seeds of 2,000 broke a promise.** That is `shufflefair torture --scale 250 --count 2000` at `79654cd`, simulated, with 150,546 faults.
Seeds 1256 and 1986 left a tenant 1.08 and 1.44 s of its share short, and seed 1267 stalled a coflow for 1.02 s. We mended the causes of 1256 and 1267, and take 1986 for [an error of the audit](longer-than-every-time-out.md#what-is-left). A fourth failed through an error in the simulator.
**The same command at `9637cab` fails 2 seeds, which are not mended:** 1465 leaves a tenant up to 1.9 s of its share short, and 1714 stalls a coflow for 1.07 s.
Four emulated runs of `bench run --scale 1000 --faults random` at that commit, on 10 hosts, had no violation.

## What all of them assume

`port_capacity`, `floor`, `progress` and `tenant_share` are suspended on a host that an operator has set to [observe](../../docs/operations.md#rolling-it-out), and the last two for its flows until a second after.

- Nodes stop, pause, restart and lose messages, but do not lie, and a disk keeps what it said it had synced.
- A host's monotonic clock runs within 200 ppm of true time. No promise needs wall clocks to agree.
- The fabric between ports does not block, and each port's configured capacity is really there for the agent to use.
- The baselines (`fair`, `aalo`, `aalo-strict`, `ncdrf`) promise neither progress nor a share. Their verdicts on those two are reported,
  and fail no run.

## Data

### exactly_once

A flow's bytes reach the receiving application once and in order, whatever happens to the scheduler. If a flow cannot go
on, each end that still lives gets an error; a reader never sees a clean end before the last byte. A sender can be told
of an error although all its bytes arrived, but is never told of success when they did not.

*Assumes* that the two applications live. They hold the bytes that are not yet acknowledged, and agents keep none.
A reader has 5 s to come back to an agent that has restarted, and otherwise its writer gets an error: that is how a reboot of the receiving host ends a flow.
A writer has as long, after which its reader gets an error, unless the reader's agent has restarted too: then that takes a minute.
If the writer's own agent also dies within 250 ms of the flow's first byte, nobody is left who knows that there was a reader, and the writer waits until its coflow ends.
If the sender's agent restarts in those seconds too, and its client knows of no delivered byte, the flow is taken for one that awaits its first reader.
It also assumes that an attempt of a flow is always the same bytes, so give a retry a higher attempt. A second writer of one attempt is refused, also across restarts of both agents: each writer draws a number, which the reader remembers.

*The check.* Each byte depends on its flow, attempt and offset, and the receiving application compares it. (The simulator
carries no payload, and compares offsets.) The audit then sets the two ends side by side, and looks for an end that still
hangs two minutes after its flow was doomed.

*Tests.* `TestExactlyOnce`; `TestFlowsResumeThroughRestartsAndBrokenLinks`, `TestEveryWayToGiveUpIsAnErrorAtBothEnds` and
`TestDamageIsCaughtAndSentAgain` in `internal/agent`.

### complete_after_ack

A client sees `complete` only once the coflow is sealed and every receiving application has taken its last byte, or for a
file has synced it. It stays complete. While a majority of the coordinators runs, every coflow that is sealed or
abandoned comes to an end: complete, cancelled, or failed with a reason.

Silence is no evidence either way. A coflow with tunnels completes only once [each host that took part](../../docs/tunnels.md) has reported, after the seal, that it has none left, and any coflow waits for
[the retries](../../docs/api.md#retries) that the leader has heard of. Only the idle time-out, `abandon_after`, fails a coflow whose job or hosts have gone. It is 10 minutes by default, starts again whenever
any host sees the coflow move, and leaves out time in which the leader itself was paused.

Agents keep each acknowledgement until its coflow has ended, and write it to disk when they stop, or within a second while no leader answers them. If a flow's tasks
have exited and both of its agents lose it before then, nothing shows that it arrived, and its coflow fails as abandoned.

A tunnel that has broken is not waited for, since its program has seen the reset. If its entrance's agent has restarted and its exit is unheard, the exit may still be
passing on what it had buffered when the coflow completes. A seal that also names the exits' hosts waits for that too.

*Assumes* that the seal names every flow, and either no hosts or all that have opened tunnels without registering the name themselves.
A member counts as running only once it has [heard from the others](../../docs/runbook.md#why-a-restarted-member-waits) after
its start: of three, one that restarts while another is down leaves no leader until that one returns or the operator steps in.

*The check.* The first answer that says complete is compared with the seal and with each flow's last read. No tunnel from before the seal may
still be under way then, nor a retry that a leader has had a second to hear of. A sealed coflow whose flows have all ended must end within 15 s in which its own hosts
and the coordinators are well. One may fail only if it has been still for the idle time-out, or a fault has harmed one of its hosts and nobody sees it move.

*Tests.* `TestCompleteAfterAck`, `TestCompleteWhileSomethingDelivers`, `TestEndingsThatComeLateOrWithoutCause`; `TestLongFaultsAndSecondEvents` in `internal/lab/sim`;
 `TestACoflowCompletesOnlyOnceSealedAndAcknowledged` and
`TestAnAbandonedCoflowFailsAndTheQueueMovesOn` in `internal/coordinator`; `TestCloseWaitsForTheApplication` in `internal/agent`;
`internal/sched/plan/evidence_test.go` in virtual time, and `test/blackbox/evidence_test.go` on real processes.

## The registry

### registration_durable

Register, seal, cancel and look-up are linearizable, so what was acknowledged is never lost, and registering a name again
gives the same coflow. That holds through crashes and partitions of a minority, power loss on all members, and members
that come back with an empty or an old disk.

*Assumes* that only a minority has lost its disk at any time, counting a member until it has caught up. A member that cannot prove that it has
forgotten nothing [waits](../decisions/why-recovery-is-safe.md), even if the cluster then has no leader. Recovery from a
lost majority and restoring a backup are outside the promise; [the runbook](../../docs/runbook.md) says what they can lose. An ended
coflow is forgotten after the retention time, and its name is then free.

A [provisional answer](../../docs/api.md#starting-before-the-commit) is no acknowledgement, and says so. Its coflow is never refused or queued afterwards, and cannot be sealed or complete before it is durable.

*The check.* Porcupine searches each name's calls for an order that explains every answer. A write that failed may have
taken effect at any later time. No two names may get one coflow.

*Tests.* `TestRegistrationDurable`; `TestRandomFaults`, `TestForgetfulMemberLosesAnEntryUnlessGuarded` and
`TestWholeClusterComesBackAfterPowerLoss` in `internal/consensus/replica`; `TestEveryMixRecoversOrWaitsAndLosesNothing` in `internal/consensus`; `TestADeposedLeaderGivesNoStaleAnswer` in `internal/coordinator`.

### service_rollback

A failover loses at most the last second of a coflow's attained service. From its first answer, a new leader shows at least
what had been shown, and at least what had been delivered, one second before the old leader was lost. It never shows more
than has been sent. This holds if agents die together with the leader. A byte counts once, however often it is sent: when
its frame is in the receiving program's socket, which is also where a new agent would go on from. What a killed agent
had not yet reported is [proved to its successor](../decisions/the-final-count.md#what-a-dead-agent-never-reported) by the readers.
While no leader answers it, and when it stops, an agent also [saves its counts](../decisions/the-final-count.md#counts-that-no-leader-heard), and its successor reports them.

*Assumes*, for delivered bytes, that both of the flow's agents were in contact with a leader: either for the second after the
delivery, or for the second before the failover. A client must read its socket to the end
before it resumes a flow, and give up a flow's receipt when it hears that the flow has failed or hangs up on its agent, as ours does.

*The check.* The load generator looks up its oldest coflows five times a second. Those answers, and every coflow's final
count, are compared with the applications' reads, and with how far each flow had been sent. `worst` is the most seconds that were rolled back.
A coflow that was cancelled or failed is checked too, except for what arrived in the second before its end made the count final.

*Tests.* `TestServiceRollback`; `TestServiceAndAcknowledgementsSurviveAFailover` in `internal/coordinator`;
`TestADeadAttemptHidesNothingThatWasDeliveredDuringAnOutage`, `TestReadersMakeUpWhatAnAgentNeverReported`, `TestSpentBytesHideNoShortfall` and `TestCountsAreNeverTooMuchInWhateverOrderIncarnationsAreHeard` in `internal/sched/plan`;
`TestBytesThatDieWithTheirAgentCountOnceAtEachEnd` and `TestWhatReadersProveOfEarlierAgentsIsReportedOnce` in `internal/sched/host`; `TestBytesCountOnceThoughTheirAgentDiesWithAClientThatIsNotReading`,
`TestBytesAreSpentOnceTheirClientCannotComeBackWithAReceipt` and `TestAFailedFlowIsNotSpentUntilItsReaderCanKnow` in `internal/agent`.

### no_silent_drop

A request to register is admitted, queued, or refused with a reason and a time to try again; or it fails visibly, and can
safely be repeated. A queued coflow is admitted later or ends with a reason. A tenant that floods gets only itself refused.
A refusal is final: a copy of the request that [arrives late](../../docs/reference/coordinator-api.md#requests-that-arrive-late) has no effect.

*The check.* Every attempt is on the record with its answer. The audit knows none of the limits, so it blames a refusal on
a flood when no fair limit could explain it: the tenant held under half of its share of all coflows, and another held more
than its own share and over twice as many.

*Tests.* `TestNoSilentDrop`; `TestAFloodIsAnsweredAndBoundedAndSparesOtherTenants` and `TestALateCopyOfARegistrationHasNoEffect` in `internal/coordinator`;
`TestAQueuedCoflowIsAdmittedWithItsSealOrFailsWithAReason` in `internal/coordinator/registry`.

## Ports

### port_capacity

No gate grants more than 105% of its port in any 100 ms of its own clock. There is no exception, and credit that came back
unused still counts. Nothing is sent or received without a grant. What all senders release towards one host also keeps to
105%, apart from credit that a stalled sender already held.

*Assumes* one agent to a host, and nothing else: not a leader, nor a fresh lease. A capacity that the operator has changed binds an agent once it has heard of it.
An agent that starts, with whatever disk, serves no job until it has a lease or has [asked the members and 16 peers](../decisions/catching-up.md), for up to 0.7 s.
It always waits for 100 ms, since the agent before it may have filled that window.
It goes by the newest version that any of them knows, and compares versions again whenever a link opens. If it has lost its disk and reaches nobody who knows of a change, it goes by its file: to wait would break `progress`.

*The check* is exact: it sums the window that ends at every grant, across restarts too. A release is left out of its
destination's sum only if no grant of the last 5 ms can account for it, and the history shows a stall while that credit was held: a paused
or slowed agent, a broken or lengthened path, or what a probe saw. On real processes the probes miss stalls of up to 125 ms, so a window that
is over only by credit held for less than that makes the run void.

*Tests.* `TestPortCapacity`, `TestBusiestWindowAgainstNaive`; `TestAnAgentWithAnOldOrEmptyDiskKeepsToTheNewestCapacity` in `test/e2e`.

### floor

From 100 ms after its lease has ended, a host grants no port more than half its capacity, and no flow more than twice the
slice's rate, over any 100 ms and give or take one bucket. **A bucket is 2 ms of the port.** An agent that has just started
is at the floor too. Nothing freezes: `progress` and `tenant_share` still hold.

*The check* is exact, and takes no lease to last longer than the configured lifetime. `worst` is a part of the limit with
its bucket. A stall at the floor is reported under the promise that it breaks.

*Tests.* `TestFloor`.

## Fairness

A flow is **backlogged** while its sender has bytes ready and its receiver is reading, and a coflow or a tenant while one of
its flows is. Two kinds of time do not count, and the report says how much there was of each:

- One of the flow's own agents is killed or paused, or the path between them is broken, and for 1 s after. For `tenant_share`
  a round trip of over 10 ms is such a fault. No fault of the coordinators, or of the way to them, is an excuse.
- The machine at either end, or the path between them, stalls for over 100 ms, as seen by a probe (`internal/lab/probe`). If that
  covers more than 5% of the backlogged time, of coflows or of flows, the run is **void** for these two promises: repeat it at a size that
  the machines can carry. A stall earns no time to recover, and a coflow is excused only while all its backlogged flows are.

| what stalls | how it is seen | what is excused |
| --- | --- | --- |
| a machine | A probe in the load generator sleeps for 20 ms and reads the clock. | From when it should have woken, the flows from and to the hosts that it serves. |
| a process that several agents share | A probe in it also waits its turn behind all that is ready to run there. An agent that idles or is deadlocked does not delay it, but one that wastes or blocks the process's threads does. | Likewise. |
| a path, on many machines | Once a coflow has delivered nothing to a host for 250 ms, that host's load generator pings those of the senders by UDP, every 25 ms while there is no echo, for up to 2 s. A peer whose last echo took over 25 ms first has four times as long to answer a single ping. | That pair's flows, from when the first echo was overdue, after four round trips, until the last unanswered ping was sent, if at least four in a row went unanswered. Any echo ends it. |

### progress

No coflow is backlogged for a second without a byte reaching one of its receiving applications, whatever its queue.

One flow's byte counts for its whole coflow. Every flow that is being read gets one at least every 10 s.

*Assumes* that an agent has the CPU to serve each of its coflows once in that time. See also the [known limits](#known-limits).

*The check* is exact to 2 ms. Excused time stops a stall's clock, and does not reset it.

*Tests.* `TestProgress`; `TestReadersThatRestWithRoomCannotHideAStall` in `internal/sched/host`; for the probes, `TestWhatIsNoStall` and `TestACrowdIsExcusedForWantOfAProcessorAndNotForADeadlock` in
`internal/lab/probe`, and `TestAStillFlowIsExcusedOnlyIfItsPathIsStillToo` in `internal/lab/load`.

### tenant_share

On every port and over any 60 s, a tenant receives at least what its flows were due, less one second of its largest share in
that window. At each moment a tenant's share of a port is the slice, divided by weight among the tenants that are backlogged
there. A flow is due its tenant's share over its tenant's backlogged flows, on whichever of its two ports that is less. It
accrues this once it has been backlogged for 10 ms and two round trips on end, and never beyond the bytes that it had ready.

*The check* integrates each flow's due exactly. `worst` is the largest shortfall in seconds of the share. Ordinary traffic gives
tenants several times their due, so the telling runs are those of the `squeeze` and `siege` workloads.

*Tests.* `TestTenantShare`, `TestEntitlementAgainstNaive`; `TestATenantIsPaidForTheTimeThatAFaultWentUnnoticed` in `internal/sched/host`.

## What the audit cannot see

The record is thinned, always in a way that can raise no false alarm. It keeps each flow's bytes in steps of 10 ms, or of 250 ms on more than
128 hosts. For `tenant_share` and `service_rollback` the audit works out both the best and the worst that those steps could hide. The promise
is broken if the best is over the limit, held if the worst is not, and otherwise the run is void. This is what the audit can still miss:

| | resolution |
| --- | --- |
| a flow that is backlogged in bursts | Waits of under 10 ms that are under 10 ms apart count as one when the port is shared out, which lowers its neighbours' due. |
| `max_stall_ms` in a report | It can leave out a gap that lies within one step. |
| a killed agent | Its last 50 ms of events are lost. The grants in them go unchecked, and the report gives the time as a gap in the record. |
| a retried registration | If the first attempt made a second coflow that no answer ever names, no client can tell. `bench run` therefore also registers names twice at once. |

On **many machines** each one condenses its own record, in steps of 1 s and with times to 0.1 ms, and the clocks are only known to
agree within some doubt. Each gate's `port_capacity` and `floor` stay exact, and so does `exactly_once`. Every comparison of
times from two machines gives the system the benefit of the doubt, and releases are not summed by destination. If nothing is
known of the clocks, `progress`, `tenant_share` and `service_rollback` are not checked at all, and the run is void for them.

## Known limits

### Hosts that are too slow

A host that cannot carry its configured capacity [shrinks its windows](../../docs/scheduling.md#long-paths-slow-hosts-and-shared-links), first for large coflows and then for small ones. `shufflefair_braking_ratio` shows that.
**It must still carry the slice, open new flows, and pass a few bytes for each waiting coflow two or three times a second. One that cannot breaks `progress` or `tenant_share`,** for the flows that touch it.

| simulated, 100 Mbps | both held | one broke |
| --- | --- | --- |
| `peak` on 100 hosts | at `sim --slow-hosts 0.5` | at 0.4 |
| `squeeze`: thousands of coflows at one host | at 0.8, on seven of seeds 1 to 8 | at 0.8 on seed 7: a stall of 1.1 s, and a share 13 s short |

Set the capacity to what the host can move with its jobs running; `shufflefair doctor` measures it. The probe of paths sees silence and not delay, so it excuses little of this.

### What a gate takes for a fault

`tenant_share` leaves the flows of faulty agents and long paths out when the slice is divided. No one tells a gate which those are, so it [grades each peer](../../docs/scheduling.md#the-slice) by what it does.
Where it cannot be sure, it serves both cases: the doubted flows get their share, and the others get the slice as if those flows were not there.

**At the floor and with a slice of over 22%, a port has no room for both. There a brief stop is taken for noise and not for a fault,** whatever caused it. A stop is brief if it lasts under 100 ms and the host loses under a sixth of its time.
No scheduler could do both. With a slice of 40% and two equal tenants, the one on the noisy host is due 20% of the port if that is no fault, the other is due 40% if it is, and the floor allows 50%.
A check that injects such stops there, and excuses them, finds a healthy tenant about 5 s short. Keep the slice to 22% if that matters.

At any slice, peers of one grade share alike. If a check excuses one noisy host and not another, the first still dilutes the second's share.

### Other limits

A connection that is scheduled in place runs up to 4 KB ahead of its grants, and [differs in a few more ways](../../docs/in-place.md#what-you-can-rely-on), two of which touch promises: an agent's restart can let its coflow complete before a half-closed reader has finished, and after a cut it waits for its own TCP's back-off.

A tunnel sees whether its program is reading only if that is in the agent's network namespace. Otherwise a program that rests with room in its socket can take the probes and the share of its coflow's other connections.
While a peer is under suspicion, the other tenants can get the whole slice, whatever their weights.
A tenant that keeps opening short flows, or whose readers keep napping, can get two to three times its share from the slice.

`progress` has little room for a pause of the network that no probe sees, since a coflow may have waited 400 ms for its turn already, or 600 ms on a host that receives over 256 flows. The probe misses
about the first 350 ms of a pause, and nothing excuses the time that TCP takes to recover from one. Agents repeat a lost dial, and from Linux 6.15 a lost
segment, after 50 ms. Before that and the probe, the promise [broke twice](real-machines.md) on real machines.

When a path suddenly grows to 300 ms, stalls reach 0.9 s (simulated).

`service_rollback` needs a leader that keeps up. At 10,000 emulated hosts, [saved counts were about 0.5 s old](measurements.md#the-coordinator) at the 99th percentile, and 1.1 s when the leader had only eight threads.

`port_capacity` is a promise about payload. A gate also makes room for the agents' own messages, up to 3.5% of its port, but it does not see repeated segments, TLS or the coordinators' traffic, nor bytes that the kernel holds back and sends late.
At 100 Mbps [the kernel's counters](measurements.md#the-main-job), read every 10 ms, stay under 1.05 with all of that. [A capture of every packet](the-kernels-count.md) found one port at 1.052, of which 0.008 was repeats.

A killed agent takes with it what it had neither reported nor saved. It reports every 200 to 370 ms. Once no leader has answered it for 0.5 s, it saves its counts every 250 ms plus five times as long as a write takes. An agent that is stopped gracefully saves them all.
Readers make that up with their receipts, and for bytes that have none (a failed attempt, a tunnel, a client that has exited) the leader adds what the agent had [reported as spent](../decisions/the-final-count.md#bytes-that-nobody-can-prove). A count can still stay short by bytes that are neither proved nor spent:

- A tunnel's bytes, or a flow's failure or its client's exit, came after the agent had last reported or saved. If the leader died with the agent, only the reports that it had saved count.
- A flow failed, or its client exited, before that client had reached the new agent.
- A flow failed while its client was not reading its socket, and the client exited after the agent had died. Or the agent had hung up on the client, for letting 96 MB queue or for breaking the protocol.
- A receipt can no longer be checked, or comes after the new agent has begun to forget the coflow's finished flows, which takes some 75,000 on the host.

In each case the count lacks at most what that one agent had neither reported nor saved. That is one interval of one host: up to 370 ms under a leader, and 250 ms during an outage, plus the disk's time. A kill in an outage's first 0.75 s can cost all since the last checkpoint, which may be over a second.
Such shortfalls stay, so those of several kills add up. Nothing that was shown is taken back.
**The interval is the whole outage if the agent's disk is lost, old or cannot be written**, and for the oldest agent if one host's restarts more than 16 times with no leader.

**No scheduler that delivers a frame as it arrives can count all of those bytes.** A count may not exceed what has been sent, so a byte can be reported only after it has left. Let its sender and its receiver die before that report: the survivors
then know the same as if the byte had never left, and any count is too high in one case or too low in the other. The only remedy is to keep each frame from its application until a third machine has counted it, and then two
hosts that reach only each other make no progress. So the check counts a byte only if its agents were in contact, as [assumed above](#service_rollback), and an agent that is dead within that second was not.

**One case is within a scheduler's reach, and is only bounded.** Bytes of the kinds above that a dead agent had reported still count, but hide as many of the bytes that readers prove in other flows of the same coflow and host. For that coflow, each later kill of that host's agent
then loses the interval above, although its readers live. Likewise, if readers have made up an interval and later die with their host, the count stands still until as much has been delivered again.
**So a new leader's count can still break the promise**: after several such kills, after one that also loses the disk during an outage, or if the coflow has since slowed so much that the lost bytes are over a second of its sending.
In one emulated run of 189 s of random kills, reboots and old disks, 2 of 70 first answers failed the check. Both were of one coflow, and 194 KB short of 92 to 94 MB, which the check counted as up to 3.7 s. [The journal](../decisions/evidence.md#counts-that-stay-short) has the designs that we weighed.

## Bugs found

Each command broke the promise when the bug was found, and keeps it now. Here `sf` stands for `shufflefair`.

| promise | what happened | reproducer |
| --- | --- | --- |
| `progress` | A coflow's last-moment grant went to a flow whose reader was resting but had room in its buffer. That reset the stall clock with nothing delivered, and its sibling waited 1.17 s. | `sf workload greedy --hosts 4 --seed 11 --length 70s \| sf sim - --seed 11 --faults brief --chaos` |
| `progress` | Those grants were paid from the slice, so with hundreds of coflows on one port they fell behind. The longest stall seen was 35 s. | `sf workload squeeze --hosts 4 --seed 5 \| sf sim - --seed 5 --slice 0.01` |
| `progress`, `tenant_share` | With a round trip of 8 ms, coflows stalled and a tenant fell 11 s of its share short. | `sf workload squeeze --hosts 5 --seed 16 \| sf sim - --seed 16 --round-trip 8ms` |
| `tenant_share` | At the floor, with a slice of 40%, a tenant fell short on a port full of others' small coflows. | `sf workload squeeze --hosts 5 --seed 18 \| sf sim - --seed 18 --slice 0.4 --faults cut-agent:0@2s+58s` |
| `tenant_share` | With a slice of 20 to 40% and a round trip of 5 to 10 ms, a tenant fell up to 39 s of its share short. | `sf workload chopped --hosts 7 --seed 1007 --length 70s \| sf sim - --seed 1007 --slice 0.4 --round-trip 9ms` |
| `tenant_share` | Flows to a paused agent still took their part of the slice, so flows between other hosts fell 4.5 s short. | `sf workload peak --hosts 7 --seed 2014 --length 70s \| sf sim - --seed 2014 --faults pause-agent:0@10s+65s --chaos --round-trip 1ms` |
| `progress` | A race in the handshake between two agents swallowed the first byte of a new link. The receiver refused the frame, and the flows stalled for 2.1 s. It showed only on real sockets, and not in every run. | `sf workload peak --hosts 6 --seed 3 --length 70s > w`, then `sf bench run w --scale 500 --faults brief --seed 3` |
| `progress` | On paths of 200 ms, a rescue that began after 700 ms came too late. | `sf workload squeeze --hosts 6 --seed 2002 \| sf sim - --seed 2002 --chaos --round-trip 40ms --unstated` |
| `tenant_share` | With a slice of 40% at the floor, debts were paid in an order that wasted credit or made ports block one another. | `sf torture --brief --seed 584`, and `3212` |
| `tenant_share` | Flows to a host that had just come back took their part of the slice, though the promise leaves them out for a second. | `sf torture --brief --seed 2015` |
| `tenant_share` | With paths of mixed lengths, a short one at the head of the line held the slice's credit to its own cap. | `sf torture --brief --seed 10373` |
| `tenant_share` | On real machines, flows on a path of 40 ms diluted the share of those on a short one. | `TestFlowsOverALongPathLeaveTheSliceToTheOthers` |
| `service_rollback` | A killed agent had reported frames that it still held, and its successor counted them again. | `go test ./test/blackbox -long -strain -run KeepsBeingKilled`, and `sf torture --brief --seed 4` |
| `service_rollback` | What a killed agent had not reported was missing from the count, even if the application read it long after the restart. Then the bytes of an aborted flow hid the same loss. | `go test ./test/blackbox -long -run ReadAfterARestart` |
| `progress`, `tenant_share` | A host that could carry half of its ports spent all that on its flows' claims and pleas. | `TestPromisesHoldOnHostsThatCarryHalfOfTheirPorts` |
| `progress`, `tenant_share` | A host that could carry 0.8 of its ports, with thousands of coflows waiting, spent itself on packets without payload. | `TestPromisesHoldUnderAFloodAtASlowHost` |
| `progress` | On a path that had grown to 300 ms, rescues waited to leave with other messages, and new flows for their peer's expired credit. | `go test ./test/blackbox -long -strain -run Sieges/far-coflows -seed 10005` |
| `tenant_share` | With a slice of 40%, a path of 10 ms had credit for only one of the two crowds that were owed it. | `sf torture --brief --seed 529` |
| `tenant_share`, `progress` | Bytes that resting readers left unread paid their tenant's share, and flows that were given up took their debt with them. [And six more](../decisions/paying-by-tenant.md#what-the-audit-and-the-review-found). | `go test ./test/blackbox -long -strain -run Sieges` |
| `exactly_once` | A second writer of an attempt that had been delivered was told of success, if its agent restarted meanwhile. It could also finish the flow of one that had died. | `TestASecondWriterOfTheSameSizeIsNotToldOfSuccess`, `TestASecondWriterCannotFinishTheFlowOfOneThatDied` |
| `complete_after_ack` | Hosts that had been silent for a minute counted as having no tunnels, so a coflow completed while it was delivering. | `go test ./test/blackbox -long -run TunnelsCoflowWaits` |
| `complete_after_ack` | A coflow completed in the middle of a retry, and ended it. A retry on another host failed the coflow. | `go test ./test/blackbox -run RetriedAnywhere` |
| `complete_after_ack` | A coflow never completed if its flow ended while there was no leader, its tasks exited, and both agents restarted. | `go test ./test/blackbox -run UnheardAcks` |
| `floor` | A braked gate's deeper bucket outlived its lease. | `sf torture --brief --seed 1366` |
| `tenant_share` | Flows of an agent that kept being stopped for 25 ms took their part of the others' slice. | `go test ./test/blackbox -long -strain -run SlowHosts -slice 0.4` |
| `tenant_share` | Stops of 8 ms, stops far apart and paths of 12 ms went unnoticed, and at the floor a merely noisy host was paid too late. | `TestBothReadingsOfASuspicionArePaidIfThePortHasRoom` |
| `tenant_share` | With a slice of 40% at the floor, an agent that was paused for 30 ms of every 800 passed for a noisy one, and a healthy tenant fell 6 s short. | `go test ./test/blackbox -long -strain -run SlowHosts/nudge-agent -slice 0.4` |
| `tenant_share` | With a slice of 40% at the floor, the early pleas of 800 coflows came so often that the slice no longer fitted. | `sf torture --brief --seed 7208` |
| `tenant_share` | Flows from an agent that was stopped for 45 ms of every 50 kept their part of the slice, and others fell 12 s short. | `TestAPeerThatRunsInFitsLeavesTheSliceToTheOthers` |
| `port_capacity` | Credit that an abort, a damaged frame or a broken link made void was left out of the count, so senders could release 110% of a slow port. | `TestSendersTogetherReleaseNoMoreThanThePortPromises` |
| `no_silent_drop` | An administrator who registered a flood for one tenant had its calls for other tenants refused. | [On real machines](measurements.md#on-real-machines) |
| none that was seen, but others' small transfers took over 1 s | A tenant that confirmed flows without end made an agent keep them all, and its reports of them displaced each other. | `TestATenantCannotMakeAHostRememberFlowsWithoutEnd`, `TestABacklogOfAcknowledgementsLeavesAtItsOwnPace` |
| none, but the job failed | A host that was cut off from the coordinators for long was taken for lost, and its coflows failed although their bytes were moving. | `sf workload squeeze --hosts 5 --seed 18 > w`, then `sf bench run w --scale 500 --faults cut-agent:0@2s+58s` |
| `exactly_once` | After its receiver's reboot a writer waited for ever, if its own agent had restarted before 2 MB were acknowledged. | `go test ./test/e2e -run ThoughItsOwnAgentRestarts` |
| `port_capacity` | An agent that was back within 100 ms knew nothing of what the last had granted, and their shared window reached 126%. | `go test ./internal/lab/sim -run BackWithinAWindow` |
| `service_rollback` | The bytes of an attempt whose host had rebooted hid all that its retry delivered during an outage of the coordinators, if the agent then restarted. | `go test ./internal/sched/plan -run DeadAttemptHides` |
| `service_rollback` | A coflow of tunnels completed with no service at all, if their exits were cut from the leader. | `go test ./internal/sched/plan -run UnheardExit` |
| `progress` | After a pause of 71 s an agent first answered the handshakes that its peers had given up meanwhile, and served nobody for 2.7 s. | `go test ./internal/agent -run HasGivenUp` |
