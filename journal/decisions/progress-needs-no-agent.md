# Progress needs no agent

2027-01-10

Status: current

Figures are emulated, by `tools/limits/run flows place`, unless they say otherwise. That has 40 hosts of 25 Mbps. Three cores overload it about as 32 do 160 hosts. Each is one run, on shared cores.

## The problem

On 160 hosts coflows stood still for 0.9 to 1.5 s. [The kernel's minimum](the-kernel-pays-a-minimum.md) was meant to prevent that. We had each agent print the kernel's state of every lane that stood still, and joined that with the audit's stalls.

| why the minimum did not come | rule now |
| --- | --- |
| The connection was new, and its kernels had no keys. This was eight of the twelve longest stalls. | [The kernels pair by themselves.](../bugs/in-place/a-first-claim-waited-for-two-agents.md) |
| It was off while an agent was absent or had no lease, while the receiver had no flow, and after a late ping. | It comes out of the loan if that has room, and else out of the floor's account. A host with no lease funds that. |
| Only a review chose the lane, up to 100 ms and a late step after its bytes had come. | Idle lanes are eligible in advance, and the agent only takes that away. At the floor, all are. |
| All minimums had 2% of a port, which is nine coflows here. A coflow with many senders could take it all. | They have 13%, and each kernel gives a coflow one turn in 150 ms. |
| One refusal or lost signal was final, since TCP then backed off. | The kernel undoes that back-off, so the chosen lane tries every 200 ms. |

## The options

| | verdict |
| --- | --- |
| The sender's kernel alone lets a unit leave on every held connection. | A hot port here has hundreds, which at 5 KB a second each would take half of it. And TCP's timer would run for every lane that waits. |
| The same for one lane of each coflow. | A coflow's senders can all choose one receiver, which then gets a unit from each in the same 100 ms. Only the receiver can keep `port_capacity`. Nor may a new connection's bytes leave before the server's kernel can hold the answer, so it would not have helped the worst stalls. |
| The receiver gives one lane of each coflow a standing pass. | It saves two packets of a minimum's six. But all passes can be used at once, so the port must keep room for all, and a lost revocation leaks that. Choosing the lane needs the receiver's agent. |
| **An ask and its answer, between the kernels.** | Built. It keeps no state that could leak, and repairs lost asks on the way. |
| A minimum every 400 ms, to halve its cost. | TCP's timer runs for 200 ms, and then for 400 more. Any other period needs a segment held at the interface, which shrinks the congestion window each time. |
| Pay only from the floor's funds. | The gate would have to keep their room from payload always, and would not hear whose bytes they were. The loan's margin is free. |

## What each part gained

| | longest stall, s | stalls over 0.45; 0.6; 1 s | small p50 / p99 | thousands of packets; messages |
| --- | --- | --- | --- | --- |
| before | 1.90; 1.95 | 148; 88; 25 | 133 / 1,920; 163 / 2,410 | 1,357; 178 and 1,377; 172 |
| the new minimum | 3.36 | 173; 98; 31 | 165 / 2,150 | 1,336; 171 |
| and introductions | 0.75 | 22; 4; 0 | 109 / 1,270 | 1,343; 162 |

These have 72 hosts on six cores, which is over twice the load of 160 on 32. The pings include those of new connections.

| | longest stall, s | stalls over 0.45; 0.6; 1 s | small p50 / p99 | thousands of pings and pongs; of all packets |
| --- | --- | --- | --- | --- |
| before | 4.35 | 526; 343; 144 | 151 / 2,940 | 160; 2,399 |
| introductions | 2.37 | 232; 126; 38 | 142 / 1,900 | 164; 2,395 |
| and the new minimum | 0.95 | 59; 13; 0 | 106 / 1,570 | 155; 2,394 |
| and no pings for a peer that is merely late | 1.22 | 121; 42; 6 | 116 / 1,420 | 56; 2,318 |

The last row has four changes. A waiting lane no longer pings a silent peer at each visit. A kernel at the floor pings only after half a second. A promised claim goes to the floor after a second, and not after 100 ms. A napping reader costs a message only while its tenant uses the slice.

**A crowd's first unit.** One of the 100 moments of `TestACrowdInPlaceMovesWheneverItsPortIsCut` then stalled for 1.008 s, simulated. The minimum had no part in it. The coflow's first unit went to a reader that had never read, and was resting: 400 ms until that probe, 400 until all were probed, and 200 for TCP's timer.
On a crowded port the first unit now goes to a reader that is known to read. One that begins to rest just then can still cost as much.

**A wrong guess.** We began with the minimum's room, and it gained nothing that shows by itself. New connections hid all else.

## What it may cost

We played the 72 hosts again on a later commit, on which nearly all claims are answered early. Introductions are in every row. The runs did not take strict turns, and other work shared the machine.

| | longest stall, s | mean CCT, ms | small p99 |
| --- | --- | --- | --- |
| the old minimum and pings | 2.80; 2.85; 4.06 | 3,938; 3,968; 4,773 | 821; 894; 1,300 |
| this design | 1.24; 0.88; 1.42 | 5,591; 5,357; 5,240 | 2,540; 2,490; 1,630 |
| with a promised claim's floor after 100 ms, as before | 1.45; 0.76 | 5,553; 4,667 | 2,430; 952 |

**So on that commit the shorter stalls cost about a quarter of the mean, and doubled the small p99.** The earlier runs had shown no such cost. The time went into opening claims, and we did not trace why. Minimums for starved coflows take processor time that overloaded hosts lack, and a promise that waits for 2.5 s voids its host's invitation. Either may be the cause.

With 40 hosts on six cores, in turn, no cost shows above the noise. The mean was 1,100 and 815 ms with this design, and 947 and 2,791 without. The longest stall was 0.34 and 0.33 s, against 0.55 and 0.79.

One traced stall of 1.7 s was a receiver's that gave no credit, either by its kernel or by a probe. We did not find out whether its room or its turns had run out.

Simulated, 13 of 14 fresh seeds of `torture --scale 250 --transports in-place` pass, from 5510001 on, and the longest stall is 0.89 s. Seed 5510002 exceeds `floor` by 0.3% once. No kernel paid a minimum in that window.

## What still needs an agent

- If a coflow's chosen lane runs dry, the next review chooses its heir. The others' TCPs have backed off by then.
- The agents' probes remain for streams, crowded ports, readers that rest, and paths that drop signals.
- A tenant with a cap gets no minimum from a host that has an agent and no lease, since the gate would not hear of it.
