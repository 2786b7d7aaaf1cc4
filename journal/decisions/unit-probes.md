# Probes of one unit of TCP's window

2027-01-08

Status: current

Simulated figures are from `shufflefair torture --transports in-place --scale 250`, or from the crowd of `TestEachCoflowOfACrowdMovesBesideASlice`. Emulated ones are real sockets in namespaces, on Linux 7.3. Each is one run, and any change gives a seed another run.

## The problem

Four seeds broke `progress` in place (T91). A trace counted the coflows that were backlogged through only one port, and what a segment a second for each would take of it.

| seed | port | need | longest stall before, s | after |
| --- | --- | --- | --- | --- |
| 3100006 | a sender's, cut to 10 Mbps | 121% | 1.74 | 0.67 |
| 3100010 | a sender's, cut to 2.5 Mbps | 136% | 2.04 | 0.80 |
| 10000306 | a receiver's, cut to 2.5 Mbps | 129% | 2.06 | 0.83 |
| 10000105 | an uplink of 25 Mbps, with a slice of 40% | 47% | 1.12 | 0.87 |

The first guess was that probes got too little of the port. But the first two ports already spent 87% on them and the slice. Three seeds lay beyond [the bound for whole segments](probes-by-coflow.md#the-bound), so only a smaller turn could help. 10000306 had been put down to an uplink, wrongly.

## The options

| | verdict |
| --- | --- |
| Admit no more coflows than a port can keep moving. | No help: in three seeds a fault cut the port's capacity under coflows that were already admitted. |
| BPF sends a copy of a held segment's first bytes. | Not built. The peer gets ahead of its sender's TCP, so every ACK and reset needs rewriting. |
| BPF cuts a segment short, and TCP takes the rest for lost. | Not built. Repeats would need grants, and each turn would cost a time-out. |
| **Open the window by one unit, which TCP's persist timer sends.** | Built. TCP does the cutting, so no byte is copied and no sequence number changes. |

A unit is 128 bytes if the receiver's `tcp_rmem` ends at 6 MB, and 1 KB if it ends at 32 MB, as on this kernel. The simulator has always had 128.

## The rules

- A port is **crowded** if a segment for each backlogged coflow takes over 300 ms of what the slice leaves, of the port or of a slower uplink. Its probes are then units.
- Either end may choose. A crowded sender returns the rest of a segment's credit, and its receiver then gives it units for 2 s.
- TCP waits 200 ms, and both ports keep room meanwhile. So `port_capacity` does not depend on when timers run out, and **a unit costs three times its size.** It is used only where that is less than a segment of an MTU of 1,500, which excludes units of 1 KB.
- Each ACK restarts the timer, so a unit may never leave. After 300 ms its lane gets a whole segment.
- Behind a shut window the timer backs off. The kernel ends that by showing TCP the peer's whole window for a moment, and holds the segment that TCP then tries.

## What each later rule gained

The longest stall in seconds, simulated, just before and after each change.

| cause | rule | run | before | after |
| --- | --- | --- | --- | --- |
| | the rules above | 3100006 | 1.74 | 1.10 |
| A lost signal left the receiver believing in credit that had come back, and the next try was cut to a unit too. | The sender repeats its signal. A coflow that has stood still for 600 ms gets a segment, if few others wait. | 3100006 | 1.10 | 0.68 |
| Without a lease, a part of a segment widened the window beyond its unit. | That voids the unit. | 3100010 | 1.30 | 0.77 |
| A rebooted sender took the first units of 97 coflows. | "Few" is 200 ms of the port, and not 100. | 980035 | 1.01 | 0.91 |
| Flows with overdue bytes spent the probes' turns on whole segments. | Such a turn is a unit too. | 940010 | 1.27 | 0.91 |
| Three receivers each probed coflows that moved towards the others. | A probe that a crowded sender asks for goes first. | 250 coflows of four flows, 2 Mbps | 1.30 | 0.82 |

## On real sockets

Emulated: the longest stall in seconds, with the unit probes compiled out and in. Shaped links carry 8% more than the capacity, headers included, and queue for 10 ms.

| MTU | unit | Mbps | coflows | link | segments | units |
| --- | --- | --- | --- | --- | --- | --- |
| 1,500 | 128 | 4 | 400 | unshaped | 1.55 | 0.72; 0.75; under BBR 0.71 |
| 1,500 | 128 | 2 | 400 | unshaped | | 1.04 |
| 9,000 | 128 | 8 | 400 | unshaped | | 0.68 |
| 9,000 | 1,024 | 8 | 200 | unshaped | 2.62 | 0.94; 0.93 |
| 1,500 | 128 | 4 | 100 | shaped | 0.54 | 0.81 |
| 1,500 | 128 | 4 | 160 | shaped | 0.87 | 0.99; 0.83 |
| 1,500 | 128 | 4 | 250 | shaped | 1.26, and 250 were late | 1.04; 1.10, and 1 was late |
| 1,500 | 128 | 4 | 400 | shaped | 2.42, and 400 were late | 1.25; 1.24, and 11 and 5 were late |
| 1,500 | 128 | 10 | 500 | shaped | 1.78, and 424 were late | 1.08, and 3 were late; 0.96 |
| 1,500 | 1,024 | 4 | 160 | shaped | 1.22, and 70 were late | not used |

A crowd that segments could serve now waits about 200 ms longer for each probe. On a wire that is really so slow, a unit's headers and messages are larger than it is. That is the likely cause of the few late coflows there, which were not traced.

## The bound now

Units can take a third of a port, which is 325 a second for each Mbps. In the simulator 250 coflows keep moving on 1.25 Mbps (0.93 s) and not on 1 Mbps (1.13 s), and real sockets miss by little at 200 for each Mbps.
Without a lease they do on 1.6 Mbps (0.72 s). Without a lease and beside a slice of 40%, they do on 5 Mbps (0.68 s) and not on 2.5 (1.24 s).

**T91 stays beyond that, and is unchanged with units of 1 KB.** `torture` does not model those, but the crowd's tests also play whole segments. By default a cluster of 2,000 hosts admits 18,048 coflows, so even there a port of 1 Gbps with a lease is within the bound.

## What it costs elsewhere

Simulated in place on 24 hosts for 8 s, seeds 1 and 2. The mean CCT in ms was 911 and 810 for `peak`, before and after. For `crowded` it went from 473 and 557 to 470 and 557, and for `habits` from 328 and 394 to 328 and 393.

## What failed

- **Putting a sender's asked probe first broke `progress` where probes are whole segments.** Of 15 runs of 160 coflows on 4 Mbps, 7 stalled for 1.06 to 1.13 s. Without the crowd's rules, and at `70aa5d5f`, the worst of 15 was 0.86 s. Those rules now apply only to lanes with small units.
- **Units of 1 KB with jumbo frames broke `tenant_share`.** Beside 200 coflows on 8 Mbps, a tenant that was due 3,168 KB got under 2,772 in 3 runs of 9, and 1,742 at worst. The waiting units held the room that its slice needed.
  Keeping them to half of what the slice leaves gave 2,543 to 2,959 KB, and two thirds gave 2,239 to 2,930. Without such units it gets 3,124 to 3,142, so the table's row for them no longer holds. With units of 128 bytes it gets 3,227 to 3,434.
  A crowd that is eight times as large might do the same with those. It would be beyond the bound, and was not tried.
- **Charging each unit 384 bytes of tokens for its headers.** On shaped links that gave 0.88 s for 250 coflows, but 2.47 for 400.
- **No second probe while many units are late.** The four flows at 2 Mbps then stalled for 1.43 s, against 1.30.
- **A wrong guess.** `crowded`'s small coflows seemed to stall twice as long. No unit had been granted there. The model's new timer drew from the dice, and so changed the run.
