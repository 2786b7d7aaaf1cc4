# At the limits of one machine

2027-01-10

**Once the cores are full, connections in place collapse, and plain TCP only slows down. On an idle network a tiny shuffle takes six times as long as with plain TCP.** The first was [traced and halved later](../decisions/a-host-that-cannot-fill-its-port.md).

All runs had a machine of 32 cores to themselves, and [the manual's links](../../docs/performance.md#against-plain-tcp). A figure in brackets lost over 2% of its time to the hypervisor.

## An idle network

Four hosts of 25 Gbps ran 60 shuffles a second, of six flows each, at `37e62ccb`. These are median milliseconds to the last byte, in two runs. The target is 1.05 times plain TCP's plus 1 ms.

| shuffle | in place | CUBIC |
| --- | --- | --- |
| 50 KB | 6.5; 6.8 | 1.07; 1.04 |
| 1 MB | 7.7; 6.6 | 1.31; 1.35 |
| 10 MB | 9.7; 9.4 | 2.56; 2.75 |

The slowest spend 1.6 ms until they are admitted, and 4 ms more until their flows are open. The four agents use a core, which is 16 ms for each shuffle. `b2bc9589` had 7.4 ms for 50 KB.

## 25 Gbps

`crowded` had seeds 7301 to 7303, and 74 to 99 small shuffles. So its p99 is the worst one.

| hosts | connections | small p99 | mean CCT, ms | an agent's cores | messages for a coflow |
| --- | --- | --- | --- | --- | --- |
| 4 | CUBIC | (144); 41; 34 | (716); 458; 220 | | |
| | `37e62ccb` | (52); 34; 57 | (398); 269; 174 | 0.7 | 90 |
| | the same, on another machine | 36; 113; 41 | 351; 308; 179 | 0.8 | 90 |
| | `22114e8b`, in turn with that | (66); 31; 42 | (391); 275; 176 | 0.7 | 90 |
| 8, with full cores | CUBIC | 143; 252; 124 | 983; 1,920; 565 | | |
| | `37e62ccb` | 1,354; 2,459; 1,400 | 5,957; 10,137; 4,669 | 1.4 | 1,200 to 2,800 |
| | `b2bc9589`, the first seed | 2,641 | 5,319 | 0.7 | 1,600 |

Stolen time does the same to 16 hosts of 1 Gbps. Their small p99 of 10 became 2,059 with 22% stolen at `a62e18f5`. It became 5,033 with 16% at `cb5295f5`, where `progress` broke.

## 160 hosts

`peak --seed 11` had its leader killed in the burst. No run passed.

| commit | links | small p50 / p99 | longest stall, s | also broken |
| --- | --- | --- | --- | --- |
| `37e62ccb` | 25 Mbps | 166 / 2,263 | 6.4 | `tenant_share` |
| | 10 Mbps, untuned | 243 / 4,357 | 19.9 | `tenant_share`, and `exactly_once` once, with one coflow unfinished |
| | the same, again | (317 / 4,865) | 18.1 | `tenant_share` |
| `12e93d49` | 25 Mbps, `--stretch 3` | (8.4 / 715) | 3.1 | `tenant_share` |

Our script dropped the details of the breach of `exactly_once`, so it is not traced. [Resets under overload](../bugs/in-place/signals-kept-the-network-full.md) would give the same count.

## How many flows the kernel's clock should take

These ran in turn, on 16 hosts with seeds 7201 to 7203 of `crowded`, and one file of `peak` of 40 s. The limit is [`clocked_flows`](../decisions/a-late-agents-kernel.md).

| limit | `crowded`: small p99 | mean CCT, ms | `peak`: small p99; an agent's cores | 4 hosts of 25 Gbps: an agent's cores |
| --- | --- | --- | --- | --- |
| before the clock, `a62e18f5` | 10.2; 9.2; 9.3 | 361; 303; 304 | | |
| off, `b2bc9589` | 9.2; 9.5; 8.2 | 361; 309; 300 | 3.4; 0.19 | 0.71 |
| 24 | 9.7; 9.8; 10.2 | 374; 310; 303 | 3.5; 0.09 | 0.42 |
| 64 | 13.6; 12.0; 12.0 | 505; 435; 416 | | |

A limit of 24 halves an agent's cores where few flows contend, and was a little worse in all three runs of `crowded`. The whole machine's load on `peak` fell from 14 to 11%. It stays off until the loss with many flows is traced.

## A new term's grace from pacing

[That patch](../decisions/the-leader-in-a-burst-grace.patch) gained nothing. In a planned rolling restart with 10,000 hosts, the longest wait was (1,826); 863 ms without it, and (3,572); 919 with it.
