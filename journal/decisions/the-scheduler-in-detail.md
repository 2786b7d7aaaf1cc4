# The scheduler's windows, deficits and failure detector

2027-01-08

Status: current

[The manual](../../docs/scheduling.md) gives the design. This entry keeps the thresholds and invariants, and what each constant trades.

## Matching senders to receivers

A byte needs two ports, and no one sees both. The sender **asks**, the receiver gives **credit**, and the sender sends. Credit counts towards the
receiver's 105% even if it comes back unused, so the whole design aims at asking only for what will be used.

**The sender** asks for no more than it can send in 2.5 ms, a frame at a time and for its best flows first. That limit counts both its unused credit and its unanswered asks.
It then uses credit in order of arrival, even if a better large coflow has come meanwhile. Each top queue has its own such limit and
overtakes the queues below it, so a small coflow never waits behind a large one's asks.

| a flow is | it asks for | it becomes |
| --- | --- | --- |
| trying | one frame, since its receiver may be busy | streaming if credit comes in time, and otherwise blocked |
| streaming | up to 1.5 ms and an RTT | trying once it has sent all that it asked for; blocked if credit stops |
| blocked | nothing more. Its ask stays with the receiver, and no longer counts towards the sender's limit. | trying when credit comes |

A coflow in the first three queues asks for a whole window at once. Credit that a sender cannot use for 8 ms goes back.

**The receiver** gives credit to the best flow that asks, at the port's rate, and has at most 4 ms of it out. When such a coflow arrives, the receiver
recalls the credit that large coflows have not used yet. Credit that is 20 ms late **expires**: it no longer counts against the window, and its sender
gets no more until it has used or returned it.

For every flow, at both ends:

- `offset + credit ≤ ready`: no credit is given for bytes that the sender does not have.
- `credit = live + expired` at the receiver. Live credit, expired credit that is under a second old (up to a bound) and the bytes that arrived in the last 100 ms stay under 105%, and so do all grants.
- A broken link voids a flow's credit and reservations, and the flow opens again at the receiver's offset.
- Gates grant only payload, so a token bucket keeps opens, aborts and tiny frames to a quarter of the sender's port. Only a flood empties it, and tenants then take turns. A coflow that has stalled there for 300 ms opens the flow that is likeliest to move out of turn, in place of a probe, unless its header has 512 bytes or more.

## Long paths, slow hosts and shared links

Every message carries a timestamp and an echo, from which each host keeps one RTT estimate for each peer: a base, which is the least of the last
1.4 to 2.8 s, and a smoothed value. All windows grow by the base RTT, up to 50 ms.

The windows are also the congestion control. If a port's median RTT is over 3 ms above the base, the host is slower than its port, and the
window for large coflows shrinks by the excess, down to one frame. Small coflows' windows shrink only once it is 25 ms above, and those of the slice at 50 ms, by at most three eighths.
Above 30 ms the port is **flooded**, and for 1.4 s it distrusts its RTTs: a base rises only after 32 samples, windows grow by at most 10 ms (more for a wide slice), and a probe has longer to be read.

A TCP stream that no agent schedules keeps a link's queue full whatever we do. So an agent reads its interface's counters, and subtracts what
it has moved itself. While the rest is over 15% of the port, windows do not shrink, and cover half of the queue, as a TCP flow's would.
The kernel then shares the link, and the order decides within our part. `shufflefair explain` names the outside traffic.

## Racks

Each declared far rack is a path, up to nine. Without racks, peers whose messages are steadily overtaken form one.
The queues of large coflows tolerate delays from 3.4 ms down to 0.6. Small coflows yield at 16 ms on a declared uplink, which keeps its queue short enough for probes.

## Inferred coflows

A new burst starts afresh for as many bytes as the pause before it had room for. Then it takes on what its source has lately moved beyond what it left unused. So a giant gains little by pausing: an eighth in the worst case that we found.

## The slice

The slice is shared by deficit round robin, among tenants by weight and then evenly among a tenant's flows.

1. Each backlogged flow runs up a deficit at 1.2 times its share of the port's slice. Its tenant runs one up at the sum of what its flows are
   due on both of their ports. All bytes that the tenant moves pay that off, so the slice costs nothing while the queues serve a tenant.
2. When a tenant is 300 ms of its share behind, the port **reserves** the next bytes of the flows with the largest deficits, and tells their other ends.
3. The other port **matches** a reservation if the flow has a deficit there too.
4. Bytes that both ports have reserved rank above all large coflows, and soon above the small ones.

Steps 2 and 3 each wait for a review, which a short-lived flow may never see. So the deficit of a flow that is given up goes to its tenant's next flows, and both ports reserve up to 300 ms of their share as they begin.

A port matches no more than a flow's share in the long run. To save messages it may reserve up to 12 s of that share at once, but it first serves every flow that is behind. A flow that does not use its turns stops getting them. If a tenant falls 600 ms behind while its flows are paid ahead, their next turns come early.

The promise leaves faulty hosts out when the slice is divided, and no one tells a gate which those are. One failure detector grades each peer by what it does:

- **Faulty,** if any of these holds:
  - It has owed an answer for 120 ms, or its link has broken. A peer that owes none is pinged after 250 ms of silence, while a flow waits for it.
  - Its RTTs stay over 11.5 ms. A path of up to 10 ms may exceed that by the wait in the port's own queue, of at most 5 ms.
  - It reports having been frozen for over a sixth of the time.
  - The flow's reader has not yet been seen to read. This applies to that flow alone.
- **Suspect,** if its RTTs stay over 10 ms, or it reports having been frozen for 10 ms or more. So is a single flow whose reader **naps**, by taking over 2 ms to come for its bytes. Its naps are added up, and it is suspect for a tenth longer than their sum.
- **Healthy,** if none of that has been seen in the last second.

A healthy flow's share is computed among the healthy flows only, a suspect flow's among the healthy and the suspect ones, and a faulty flow's among all.
So a doubted flow keeps its share, and dilutes no healthier one's.
At the floor with a slice of over 22% there may be no room for all, so the slice serves faulty flows last. Over 25%, the flows of suspect peers also count as healthy, and those that nap as faulty.

## Progress

The promises are about bytes that applications read. At each review, and after each turn in the slice, the agent asks every application that has been given bytes to confirm that it has read them.
A reader that does not answer within 150 ms is **resting**: its flow leaves the slice, and its unread bytes are owed again.

When no reader of a coflow has read for 300 ms, the receiver **probes** one flow with 32 bytes of credit (fewer on a slow, crowded port) that go before all else at both ends.
If those are not read either, it probes all the coflow's flows. A coflow may have been waiting at another receiver already, so a flow is probed at the next review
when its backlog begins, when it opens again after a fault, and when its reader ends a rest.
In place a probe is a segment. Where those queue, the coflow that has stood still longest goes first.

## The constants

[`internal/sched/gate/tuning.go`](../../internal/sched/gate/tuning.go) and [`internal/sched/host/tuning.go`](../../internal/sched/host/tuning.go) hold them, each with its reason. Those of the failure detector are in [`internal/sched/health`](../../internal/sched/health).
These matter most:

| | value | larger | smaller |
| --- | --- | --- | --- |
| `creditWindow` | 4 ms | Small coflows wait behind more bytes. | Busy ports idle. |
| `sendWindow` | 2.5 ms | Credit lies at senders and fills receivers' windows. | Senders idle between asks. |
| `minFrameTime` | 0.5 ms | An urgent flow waits longer. | There are more messages. |
| `sliceGrace` | 300 ms | Less slack is left in the promise. | The slice takes more from mid-sized coflows. |
| `probeAfter` | 300 ms | Likewise. | A host with thousands of coflows spends itself on probes. |

## Related designs

| | what we share | where we differ |
| --- | --- | --- |
| D-CLAS and Aalo | least attained service in exponential queues, FIFO within each | We count the busiest port and the width, and not all bytes. Hosts demote by themselves. Aalo has no tenants, and its strict form starves coflows. |
| NC-DRF | isolation without sizes | It isolates coflows on the whole port, which slows small ones. We isolate tenants on a slice. |
| Homa | receiver-driven grants, with several senders granted at once | It knows each message's size, and relies on priority queues in switches and an unscheduled first window. We have none of those, so senders ask only for what they will use. |

## How far it scales

One leader serves about 10,000 hosts. It then needs about 7 cores, and a burst of registrations waits for the registry's lock.

We have not built anything larger. On paper, 100,000 hosts would bring about 66,000 coflows and 700,000 reports a second, and would need three changes:

- about 20 Raft groups, each with the coflows of some tenants;
- a relay for every 2,000 hosts, which splits their reports among the groups and merges the answers into leases;
- one more group for settings and membership.
