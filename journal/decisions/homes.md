# The job's own agent admits its coflows

2027-01-08

Status: current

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
| The home dies. | The Go client redeems the ticket itself. Failing that, the leader adopts a ticket that hosts have reported for 1.5 s. |
| It returns with an old disk. | Nothing, since a quota is never saved. |
| It is paused or cut off. | The client asks the leader after 250 ms. The leader fences the quota after 11 minutes of its own clock. |
| The name turns out to be taken. | The ticket is void, and its flows fail. That is why a chosen name needs `provisional`, while a registration with no name gets a home by default. |

IDs no longer show age. Tickets carry an `Arrival` from a hybrid clock, which ranks coflows, orders lists, and decides which are in doubt.

[The model](../../internal/sched/home/model_test.go) has 53,712 states and no breach. Leaving out any one of five rules breaks it.

## Results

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

## The outside audit

These are the random runs that were made while homes were built. [Later ones](../measurements/auditing-the-new-endings.md) are listed apart. The story `provisional-failovers` passed too.

| seed | starved | verdict |
| --- | --- | --- |
| 7101 | 6.4% | Passed |
| 7102 | 4.5% | **Failed**: `complete_after_ack` 1, `progress` 2 |
| 7102, to keep a record | 8.2% | **Failed**: `complete_after_ack` 4 |
| 7102, with `c005497e` | 4.3% | Passed |
| 7102 at `be4aa4bf`, to study its stalls | 0.6% | Passed |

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
- The home took `received` for delivered, where the leader would wait for an open connection, or fail the coflow for a known loss. Sending every tally to the home too would double that traffic. So the home never answers for connections, and `received` only frees the slot.

## What went wrong

- That run used up the room for quotas, because a tenant that named itself got a second account. They now share one, and the least quota went from 16 slots to 8.
- `torture` found adopted coflows that ended unverified for no reason. The leader had dated them by their quota. Tallies now carry the ticket's turnover.
- It also found that a home which is cut off cannot know of another agent's start. Connections through that agent then end unverified, unless the seal has `received`. That stays.
- A recalled quota was given back only after a second, which kept a queued coflow waiting. It now goes at once.
- The change was meant to delete as much as it added. It added about 2,700 lines to the product, and deleted 870.
- Spark still needs the standing ticket as a last resort, when its driver's agent has no quota. A restart of that agent during an outage is enough.
- **A home forgot its coflows' entrances.** It took a seal of flows for delivered while a tunnel was unread, and an adoption registered no entrance, so a seal from another host completed a coflow that had lost an upload. [A second reader](../measurements/a-second-reader-of-the-endings.md) showed both on real processes. The upper half of a quota's IDs now says that the home is the entrance, and a home admits no other entrance. That changes no format, and halves a quota's tickets to 4,096. A bit in the ticket would not do, since the leader adopts by ID.
- Go's `Register` with no name had become provisional, which broke programs of 0.2.0. It is durable again unless `Provisional` is set. A Python block still starts at once, and waits for the commit only if its ID or name is read.
- A second caller of an uncommitted name got the first one's ticket unrecorded, so the first one's `received` would have covered its connections. It now waits for the leader.
- An adopted coflow lost its caller, whose `received` then counted for nothing.
