# The clock ranks no more

2027-01-10

Status: current. **The kernel's clock now only drives the floor. Its ranking, which `in_place.clocked_flows` turned on, is deleted.** `4a697af4` has the code.

## The problem

[The clock](a-late-agents-kernel.md) halved an agent's cores on `peak`, and lost on `crowded` for a cause that nobody knew. We take over three times the context switches of priority marks on `peak`, and suspect those of our tail on virtual machines.
So the clock had to become the default, or go.

## What it gains

Each row is one pair of runs with counters built in. Cells have the clock off, and then on.

| bed; cores | small p50 | small p99 | mean CCT, ms | agents' core-seconds | the machine's | steps, thousands |
| --- | --- | --- | --- | --- | --- | --- |
| `peak`, 16 hosts of 1 Gbps, up to 32 flows; 32 | 1.47; 1.52 | 3.41; 3.86 | 669; 672 | 69; 29 | 95; 81 | |
| `crowded`, the flows of 4 of its 16 hosts; 6 | 4.1; 4.5 | 28; 28 | 361; 343 | 17; 12 | 34; 33 | 89; 27 |
| `crowded`, 6 hosts of 500 Mbps; 6 | 4.3; 4.2 | 44; 48 | 339; 306 | 16; 11 | 27; 28 | 111; 29 |
| 8 hosts of 250 Mbps; 6 | 41; 33 | 802; 212 | 1,714; 594 | 23; 16 | 39; 32 | 77; 18 |
| 12 hosts of 250 Mbps; 6 | 42; 313 | 1,268; 1,584 | 2,136; 4,244 | 38; 42 | 53; 59 | **203; 188** |
| 16 hosts of 1 Gbps; 32 | 3.8; 3.7 | 56; 62 | 682; 966 | **125; 129** | | |
| 8 hosts of 25 Gbps; 32 | 28; 54 | 100; 236 | 509; 949 | | 103; 116 | |

Equal runs on six cores differ by up to a half in the mean, so those rows tell only by their counts.
The counters themselves crowd the cores: without them, 16 hosts had a small p99 of 10 and a mean of 356 ms. So that row shows a machine nearer its limit than the name says.

**Most of what the agent saves, the machine pays in interrupts.** A frame costs two signals, a window update and TCP's sending whoever starts it, and a tick's timer is nearly as dear as the agent's.
Only `peak` gained, by 15% of the machine's time. Its small p99 was worse with the clock here, as it was in an earlier pair: 3.5 against 3.4.

## Why it loses

Where it loses, **the agents do not sleep.** They have the same steps and cores as without it, so its ticks come on top. We counted why a port with waiting lanes was not left to the clock, on 12 hosts:

| part of the time | ingress | egress |
| --- | --- | --- |
| left to the clock | 49% | 43% |
| **some path counts as congested** | 49% | 51% |
| a probe comes first | 2% | 3% |
| some other lane that only the core can serve | 1% | 3% |

That bed has no uplink. But on crowded cores some agents' messages are late and others' are not, which is [the evidence for an undeclared one](undeclared-racks.md), and that lasts for 10 s.
A congested path has paces and windows of its own, which no rank tells, so the core must serve the whole port. The clock then runs 1 ms behind it, walks all lanes in each tick, and makes the cores more crowded still.
We made this count only on six cores. On 32 we know just that the agents' time did not fall.

Without the clock, that false evidence costs nothing that we could measure. With all detection of congestion taken out, single runs on 32 cores had means of 352 ms against 356 on `crowded`, 439 against 450 on its fast ports, and 2,486 against 1,523 and 2,152 on 160 hosts.

| other guess | what was found |
| --- | --- |
| The hosts' clocks gather on a few cores, which the scheduler takes for idle. | Wrong. The three busiest of 32 cores spent 0.28, 0.26 and 0.22 in interrupts without it, and 0.30, 0.30 and 0.22 with it. With each agent on a core of its own the mean was 877 ms. |
| The kernel matches worse than the core. | With 4 and 6 hosts it sends 4% fewer signals, and has the better mean. |

## Options

| | verdict |
| --- | --- |
| The default, for up to 24 or 32 flows | It gains processor time only where cores are plenty, and costs the small p99 there. Simulated, it takes a half of the steps off `peak` and a tenth off `crowded`. |
| Teach it congested paths | That is the rest of the core, written again in BPF. |
| **Delete the ranking** | About 700 lines go, with the simulator's copy of them. Each step also no longer writes the room of 190 ticks for each port, which was 1% of an agent. |

## What it costs

Nothing by default: the simulator's figures are the same to the byte. A host that had set `clocked_flows` wakes as often as any other, and its ports stand still while its agent is late. The key still loads.
The maps keep their layout, so their fields for the ranking are unused.
We first checked only the offsets. The layout's name also covers the fields' names, so an upgrade would have let every connection go. `TestTheLayoutIsThatOfTheLastRelease` caught that before any release.

**The target of 1.5 times the context switches of marks stays out of reach.** A busy port needs 2,000 wake-ups a second for frames of 0.5 ms, and [longer frames](longer-turns.md) cost small shuffles.

## Tests

Three tests of the ranking went with it: `TestConnectionsGoOnWhileTheirAgentsStandStill`, `TestPortsStayNearlyFullWhileTheirAgentsAreLate` and `TestRoomGrowsJustAsTheWindowsEmpty`.
`TestFullPortsKeepToTheirCapacityAcrossStopsOfTheirAgents` now runs the default.
`TestAClockThatWasTakenApartIsMended` now looks for the interfaces and their buckets. It showed that by default an agent never missed a deleted clock, although the manual said so. It now looks for the interface once a second.
