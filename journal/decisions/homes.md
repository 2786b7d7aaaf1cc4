# The job's own agent admits its coflows

2027-01-08

Status: superseded by [Only the log confirms](only-the-log-confirms.md) for seals, `delivered` and the default; quotas are current

A small shuffle waited for a round trip to the leader before its first byte, and for a report and a commit after its last. With no leader, none could start: a simulated outage of 10 s took the small p99 slowdown to about 2,700.
[The leader's provisional tickets](starting-before-the-commit.md) saved only the first commit, and only for Go. Spark fell back on a standing ticket, whose bytes rank last.

## Options

These were judged on paper. Only the last was built.

| option | why not |
| --- | --- |
| Agents keep a stock of tickets that the leader has signed. | A ticket holds its coflow's width and time of arrival, which nobody knows in advance. |
| Agents make up IDs from their clock and host number. | IDs would collide after a restore or a wrong clock, and nothing would hold the limits of admission. |
| The home owns the coflow's ending, and receivers are fenced when the leader takes over. | Two nodes could then end a coflow, and every receiver would need an epoch for each home. |
| Two homes that admit one name are merged later. | One name would have had two IDs. |
| **The leader commits a quota, and the home signs tickets from it.** | Chosen. |

## The design

A **quota** is 8,192 IDs, some slots under the tenant's limit, and a key that may sign only those IDs for that tenant. It belongs to one token at one agent, lasts 10 minutes, and is replaced after 2.
An agent asks for as many slots as it has had registrations in 5 s, from 8 to 1,024. Quotas come only from the lower half of a limit, and are recalled when that room is needed.

The home signs a ticket at once, and **redeems** it at the leader. Only the answer to that acknowledges the registration. The commit frees the slot. So does delivery, which lets a few slots serve a whole outage.

**`delivered` is a fact, and not a state.** Receivers send the home one receipt for each flow, and never repeat it. The leader still ends every coflow from the hosts' reports. So a lost receipt or a lost home costs only time, and receivers need no fencing.

| fault | what happens |
| --- | --- |
| The home dies. | The Go client redeems the ticket itself. Failing that, the leader adopts a ticket that hosts have reported for 0.4 s. [1.5 s was too long](../measurements/fresh-seeds-in-place.md). |
| Its agent restarts, even with an old disk. | The next one [goes on](#outlasting-a-restart) from the host's memory. A quota is never on a disk. |
| It is paused or cut off. | The client asks the leader after 250 ms. The leader fences the quota after 11 minutes of its own clock. |
| The name turns out to be taken. | The ticket is void, and its flows fail. That is why a chosen name needs `provisional`, while a registration with no name gets a home by default. |

IDs no longer show age. Tickets carry an `Arrival` from a hybrid clock, which ranks coflows, orders lists, and decides which are in doubt.

[The model](../../internal/sched/home/model_test.go) has 117,004 states and no breach. Leaving out any one of six rules breaks it.

## Results

[The latest figure for each target](../measurements/the-targets-of-homes.md) is listed apart. These came first.

Simulated small p99 slowdown on `peak`, seed 1, 400 hosts. These runs came before the last tuning of quotas.

| | until complete | until delivered | target |
| --- | --- | --- | --- |
| before | 2.83 | | |
| with homes | 2.76 | 2.37 | 2.5 and 2.2: missed |
| a round trip of 2.4 ms | 4.88 | 3.99 | 4, until delivered |
| `kill-coordinators@13s+10s` | 2,640 | 5.81 | 7, until delivered |
| arrivals in the 2 s after `pause-leader@13s+2s` | 46.2 | 2.99 | 1.5 times the next row, until delivered |
| the same arrivals with no fault | 3.31 | 2.80 | |

The mean CCT went from 643 to 645 ms. Without faults the gain is small, because most of what is left is contention: an ideal order with no control plane gives 1.93, and the commit of the ending costs the smallest coflows 0.63.

Emulated at 100 hosts and scale 250, with the same pause, three runs of each were too noisy to give a p99: the sandbox waited for its cores for 7 to 473 s a run.

| emulated | before | with homes |
| --- | --- | --- |
| small p99 until complete | 88.8, 18.7, 23.6 | 11.2, 38.0, 52.8 |
| until delivered | | 5.08, 23.9, 43.5 |
| p99 wait for a ticket, ms | 335, 156, 176 | 6, 54, 135 |
| the sandbox's wait for cores, s | 296, 116, 239 | 7, 384, 473 |

### Later runs

Simulated at `693ec2fc`, with `sim --faults kill-leader@13s+2s` and its like, on the same workload. The figures are the p99 slowdown of the 771 small coflows that arrive in those 2 s.

| the leader is | until complete | until delivered | over the first row; the target is 1.5 |
| --- | --- | --- | --- |
| sound (`lag-planner@13s+1ms` marks the window, so it is not quite free of faults) | 3.53 | 3.13 | |
| killed | 46.2 | 3.77 | 1.20 |
| paused | 46.2 | 3.77 | 1.20 |
| cut off | 46.2 | 3.73 | 1.19 |

Against the earlier 2.80 with no fault, that is 1.35 at most. The paused leader's 3.77 is worse than the earlier 2.99, and we did not find out why. `complete` waits for the next leader, whose election was [shortened later](a-punctual-leader.md).

Each of these runs took 9 to 14 minutes on a shared core, so 2,000 hosts were not run again. [The last figure](../../docs/performance.md#at-peak-load), 3.34 until complete, is older than homes and misses 2.7.

A tiny Spark query misses 1.02. On real processes at `03086551`, with `bench spark --idle --unshaped --workers 2 --sort-executors 1 --sort-mb 20`, its p50 was 274 ms against stock Spark's 236, and 363 against 343: 1.16 and 1.06.
We cut a third round short. Both applications, the agents and the coordinators shared three cores of a busy machine, and the sort moved from 0.81 to 1.51 between the rounds, so 2% cannot be seen there.
The query waits for no commit. The likely cause is the cores that tunnels and each executor's question to the driver take, which was not profiled.

## The outside audit

These are the random runs that were made while homes were built. [Later ones](../measurements/auditing-the-new-endings.md) are listed apart. The story `provisional-failovers` passed too.

| seed | starved | verdict |
| --- | --- | --- |
| 7101 | 6.4% | Passed |
| 7102 | 4.5% | **Failed**: `complete_after_ack` 1, `progress` 2 |
| 7102, to keep a record | 8.2% | **Failed**: `complete_after_ack` 4 |
| 7102, with `c005497e` | 4.3% | Passed |
| 7102 at `be4aa4bf`, to study its stalls | 0.6% | Passed |

The audit has asked for `delivered` only since `ab0704ad`. Its first such run, seed 3802 for 80 s with connections in place, passed with 60 faults and 1,247 of those answers. It was starved for 5.2%, on three cores.

Four of the five wrong endings were [fault B](../measurements/auditing-the-new-endings.md), which also happened without homes, and which that commit mends. The fifth coflow shared a pooled connection with a failed one.
The stalls left no record. Two flows between the same hosts stood still for 1.03 s just after an outage, until the receiver's agent was killed. Their reader had waited 0.115 s for a core.

### Looking for the stalls

All of this is on real processes.

- **The first guess was wrong:** a burst of redemptions. One home delivered 4,000 coflows in an outage of 43 s, on three cores. All were complete 2.1 s after the coordinators were started, and no flow into that host took over 0.15 s meanwhile.
- The last run above was judged again with a limit of 0.47 s. Of its 30 longer stalls, about half lasted 0.50 s and began just after the leader was lost. That is [the wait for the leader's word](../bugs/security/a-cancelled-ticket-worked-on-other-hosts.md) on a coflow that is older than a cancelled one.
- A connection's exit opens its flow only once the entrance's has arrived, so the two wait in turn. A download that began just after all coordinators were killed got its first byte after 1.009, 1.008 and 1.007 s. That breaks `progress` on an idle cluster, with a ticket from the leader.
- `55759eee` cuts the wait from 500 to 200 ms, and the same download takes 0.405 s in all three runs. In return, a cancelled ticket works after a silence of 200 ms. Sparing only the exit would have left 0.5 s, which is too close to a second once a probe's 0.4 s is added.

This fits the audit's stalls in length and in time, but without their record that is not proved.

## One rule for delivered and complete

The home first had a rule of its own. Now it asks `verdict.Decide`, and shares `verdict.WithEntrances` with the registry. That closed two more gaps, which were found by reading.

- The leader waits for a running retry, and the home did not. Receivers now also tell the home when a retry begins or fails.
- The home took `received` for delivered, where the leader would wait for an open connection, or fail the coflow for a known loss. Sending every tally to the home too would double that traffic. So `received` only frees the slot, and the home [asks the entrances](#delivered-for-connections).

## Outlasting a restart

A home lost two things with its agent: the seals that it had yet to commit, so that a delivered coflow failed as abandoned, and its quotas. The second was why Spark still had its fallback.

| option | result |
| --- | --- |
| The job goes on sealing in the background. | Not built. A job that has heard `delivered` may exit. |
| Keep them on disk. | Not built. An old disk would give one ID to two coflows, as the model shows, and a slow one would delay every ticket. |
| Keep the token, so that the next agent can make the calls. | Not built. Tokens are written nowhere. |
| Wait until a job shows that token again. | Not built for seals, since the job may be gone. It is how a quota is found again. |
| **Small files in the host's memory, and a call under the agent's own pass.** | Chosen. `HandOver` also serves a token that has expired in the outage. |

The next agent uses an inherited quota only until its first lease, and counts its predecessor's tickets against the slots. It never releases that quota, since it may not know of every ticket, but [frees its slots](a-restart-frees-its-slots.md).
A reboot of the home's host still loses both. Closing that needs a second host's disk, which is the commit that `delivered` is there to skip.

Spark's fallback then went, in `cef78424`. The standing ticket now only parks its claims. A retried stage, which `continues` another, is admitted in an outage without its inheritance.
What it costs: a stage now waits out an outage if its tenant's limit is under 16, if the driver's host has rebooted, or after 8 to 10 minutes.

On real processes, a shuffle met a large coflow with eight flows into the same port. This is its part of that port's traffic, at its median byte:

| | the leader is killed | no coordinator, at the floor |
| --- | --- | --- |
| a Python block | 0.98 to 1.00 | 0.31 to 0.33 |
| a stage of Spark 4.3 | 1.00 | 0.31 |
| a tunnel under the standing ticket, as the fallback gave | not run | 0.05 |

The floor holds one flow to a fifth of the port. Our first version of this test gave 1.00 in the outage too, because the shuffle ended before the leases did.

## Starts that a home has missed

The outside audit's seed 804 failed at `d827c47b`: a coflow was unverified for a bystander that had restarted 4 s before its registration. Its record was not kept, but a host was cut off from the leader then, and a home there would have signed an old turnover.
No chain of messages leads from such a start to the ticket, so only a duration can order them.

| option | result |
| --- | --- |
| Compare the ticket's `Arrival` with the time of the start. | Not built. A wrong wall clock would give a false `complete`. |
| The redemption states the ticket's age. | Not built. A request that is delayed makes the ticket look younger. |
| A home that hears no leader admits nothing. | Not built. That is the outage for which homes exist. |
| **The leader states the agents' uptimes, and the ticket's holder compares them with its age.** | Chosen. Any delay only adds doubt, and no two clocks are compared. |

It costs a round trip, and only when the log has a start that the ticket lacks. The holder's answer is not signed, since a job may say `received` anyway.
Seed 804 passed at `5e1aae0d`, in its one run there, with 4.3% of starvation. Doubt remains if another client seals an adopted ticket before its holder is heard, or if the leader has yet to hear the agent itself.
The holder's own seal could overtake that round trip too, as it probably did in [seed 970](../measurements/who-starves-in-the-busy-audit.md). So its seal of connections now waits for the registration. Such a coflow that is shorter than a commit then takes two to complete. It is delivered no later.

## IDs are no clock

A restore now flags the unfinished coflows and the quotas. A removal goes by `Arrival` and the turnover. A lease names the number of its agent's start in place of the highest ID, and every ticket has its turnover.
IDs are still handed out in rising order, which tells a forgotten one from one that is unused.

## Delivered for connections

No seal lists connections, so receipts cannot show that all have ended. The home sends each entrance of the seal a `Close`. That host shuts its ports and reads its pools' orders, as for the leader's seal, and answers `Cleared` once its connections have been read to their ends.

| option | result |
| --- | --- |
| Hosts send the home every tally, unasked. | Not built. Nothing would stop a further connection, and Spark, which never waits, would pay too. |
| The home applies `received` and `accept_broken`. | Not built. It cannot know of other callers, and a job that has that word needs no answer. |
| The entrance states the number of its start. | Not built. A restore rewinds those, and an agent that starts in an outage has none. |
| The leader takes a `Cleared` for the answer to its own question. | Not built. It would save one round trip. |
| **Only a clean answer is sent, with how far back its evidence goes.** | Chosen. The home compares that with the ticket's age, and all else is the leader's. |

An entrance also announces its first connection, so the home waits for one that the seal leaves out, unless that message is lost. A lost `Close` or `Cleared` at first left a Go job to wait for the leader. Since `2d6d6fee` the home asks again while no leader has the seal.
Two cases nearly gave wrong answers. A host forgets an unverified coflow after 5 s, and would then have called it clean. And a `Close` that came before the ticket refused a pool's older order, which the first test showed.

The leader's own ending waited for two plans, one to ask and one to judge. `Inquire` now does both as the seal and the reports come, unless over 256 coflows and leases are waiting.
These are medians in ms, of three runs each in turn, on real processes and shared cores:

| | until complete, before | until complete | until delivered |
| --- | --- | --- | --- |
| a seal of two idle entrances (`BenchmarkEnding` in package homes) | 5.2; 6.0; 5.8 | 2.5; 1.9; 2.6 | 0.7; 0.5; 0.6 |
| a lone shuffle in place, from two hosts to one, ideally 3.2 ms, all on one core | 17.8; 22.5; 17.0 | 17.2; 15.4; 15.7 | 14.7; 12.9; 12.4 |

The second row compares `974da5bf` with a commit shortly after `b4f75747`, so it has other changes too.

## Who gets a home by default

Every registration with no name does, and so do the connectors, whose names are unique. A chosen name is a lock on the whole cluster: a second host must get the same coflow, and a job that runs again must find the one that has ended.

| for a chosen name | why not |
| --- | --- |
| Ask the home, and void the ticket if the name is taken. | A sound job would fail, after it had sent bytes. |
| Do that only while no leader answers. | An outage would then cost a right answer, and not only time. |
| Derive the ID from the name. | Two homes would agree, but neither knows that the coflow has ended, or of the other's entrance. |

So it waits for the leader, unless its caller says that it is unshared. The leader signs no provisional ticket any more, and no client falls back on a standing one. Spark uses that only to park its claims.
Python, Spark and Flink gave up on the home after any failed call, so a restart of the agent in an outage stalled them. A refused connection has reached nobody, and now keeps the call new.

## What went wrong

- That run used up the room for quotas, because a tenant that named itself got a second account. They now share one, and the least quota went from 16 slots to 8.
- `torture` found adopted coflows that ended unverified for no reason. The leader had dated them by their quota. Tallies now carry the ticket's turnover.
- It also found that a home which is cut off cannot know of another agent's start. Connections through that agent then end unverified, unless the seal has `received`. [Timing the ticket](#starts-that-a-home-has-missed) has since narrowed that.
- A recalled quota was given back only after a second, which kept a queued coflow waiting. It now goes at once.
- The change was meant to delete as much as it added. It added about 2,700 lines to the product, and deleted 870.
- Spark at first kept the standing ticket as a last resort, since a restart of its driver's agent in an outage lost the quota.
- **A home forgot its coflows' entrances.** It took a seal of flows for delivered while a tunnel was unread, and an adoption registered no entrance, so a seal from another host completed a coflow that had lost an upload. [A second reader](../measurements/a-second-reader-of-the-endings.md) showed both on real processes. The upper half of a quota's IDs now says that the home is the entrance, and a home admits no other entrance. That changes no format, and halves a quota's tickets to 4,096. A bit in the ticket would not do, since the leader adopts by ID.
- Go's `Register` with no name had become provisional, which broke programs of 0.2.0. It was made durable again, and is now provisional once more, with `Config.WaitForCommits` as the step for such programs. A Python block still starts at once, and waits for the commit only if its ID or name is read.
- A second caller of an uncommitted name got the first one's ticket unrecorded, so the first one's `received` would have covered its connections. It now waits for the leader.
- An adopted coflow lost its caller, whose `received` then counted for nothing.
