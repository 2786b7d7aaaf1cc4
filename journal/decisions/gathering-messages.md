# What a slow host's queue is made of

2027-01-04, with additions on 2027-01-05

Status: current

Two faults turned out to be one kind: something that a slow host must work through, and that nothing bounded. One was credit, and the other was packets.

## Credit that had expired

`TestStoppedClientGetsNoMoreCredit` failed in CI: an agent had taken 27 MB for a client that read nothing, and the limit is 16 MiB and some slack. With 24 copies at once it failed 25 times in 288, and 12 times at `5e3081c`. So it was old, and we had been lucky.

We printed the books at the moment when the client was found congested. The cap on credit was 1.5 MB, and **up to 27 MB was out**. Credit stops counting against the cap after 20 ms, so that a dead sender cannot pin the port, but it is honoured if the bytes come.
A sender that is merely slow was given a new cap's worth every 20 ms, for as long as it had flows that had none. All of that then arrives, in front of whatever is urgent.

| option | |
| --- | --- |
| Count a client's credit as part of its queue. | Not built. One paused sender would shut all of that client's other flows. |
| Let credit expire only if its whole peer is silent. | Not built. A slow or distant peer would hold the cap, which is what expiry is there to prevent. |
| Count expired credit against its peer, and give no more while that is a whole cap. Rescues and the slice are exempt. | **No better:** about 50 failures in 576. Most of the credit had been given for the slice. |
| The same, with only rescues exempt. | No failure in 576. Chosen. |

We had exempted the slice by reflex. But credit that a sender has not used for 20 ms is not what its tenant lacks.

The price is that one peer gets at most two caps in a round trip, which matters only on paths where no share is promised.
The bound is for each peer, and [ends at 150 ms](#a-long-path-looks-the-same). So a stopped client with many slow senders, or a very slow one, can still reach the 96 MB at which its agent hangs up on it. Its flows then end in errors.

## Packets without payload

[The sixth audit](../measurements/black-box-audits.md#the-sixth-audit) had aimed thousands of coflows at a simulated host that carries 0.8 of its ports, and seen stalls of 8 to 21 s. We had blamed the small lumps in which a large slice is paid.
The bound on credit alone took one of those from 11 s to 2.2, and left its share 56 s short. So we counted what the host's processor did: **6% payload, and 94% packets**. Its brake was at the bottom, but a brake holds only payload.
Asks, credits and acknowledgements each left when they were ready, 3,000 packets a second, and the queue of 0.5 s made rescues overdue, which made more of them.

We could have thinned each kind of message, one rule at a time. It is simpler to make them cheap together. A message without payload now waits for half of what its path's queue has over 5 ms, and for at most 40 ms (10 on a round trip of over 150), and leaves with all the others for that link.
The longer the queue, the fewer packets, so this settles by itself. Both ends time the same path, so the healthy end holds back too, and the protocol is unchanged. Payload, aborts, openings and rescues never wait, and take the bundle along. A small coflow's messages wait only behind a queue of over 40 ms.
The queue is measured from the shortest round trip ever seen, so a path that has grown over 5 ms longer for good passes for one that queues, until the agents restart.

Simulated: 48 floods that the audit's generator drew, of some thousands of coflows on 4 to 12 hosts at 100 Mbps, with slices of 1 to 40%, some with faults. Only the first 80 s were played. The generator is not in this repository.

| the slow host carries | floods | broke a promise at `b6fc4e9` | longest stall, s | at `a497cd3` | longest stall, s |
| --- | --- | --- | --- | --- | --- |
| 0.8 | 19 | 13 | 23 | **4** | 4.2 |
| 0.5 | 10 | 9 | 25 | **6** | 5.1 |
| 0.3 | 19 | 18 | 40 | **17** | 16 |

We tuned on these same floods. This one we did not tune on, and anyone can repeat it. Each cell has the longest stall and the share short, in seconds, of 1 allowed.

```console
shufflefair workload squeeze --hosts 4 --seed 1 | shufflefair sim - --scale 250 --slow-hosts 0.8
```

| `--slow-hosts` | 0.8 | 0.7 | 0.5 | 0.8, with `--slice 0.4` |
| --- | --- | --- | --- | --- |
| `b6fc4e9` | 9.0 and 58 | 11 and 59 | 13 and 58 | 12 and 59 |
| `e3ec161`, before [the long paths](#a-long-path-looks-the-same) | 0.73 and 0.42 | 0.98 and **10** | **2.8** and **55** | 0.93 and **21** |
| `a497cd3` | 0.78 and 0.38 | **1.7** and 0.67 | **8.2** and **53** | **6.9** and **14** |

`peak` on 100 simulated hosts still breaks `progress` at `--slow-hosts 0.4`, with a stall of 1.05 s on the worst of three seeds, where it was 1.41. Its small p99 is unchanged within the noise, with slow hosts and without.

What else we tried, on the floods:

| | |
| --- | --- |
| Whole lumps on a braked port. | Kept. With a slice of 40% it mended two floods more. |
| A rescue leaves the flow's ask standing. It used to withdraw it, so that each rescue cost another. | Kept, for the messages; the counts moved within the noise. |
| No top-up of a flow's debt by less than half a lump. | No better. |
| Waiting for the whole queue, or up to 80 ms. | No better. |
| The measure of the queue falls at once. | A little worse, so only small coflows go by that. |

Gathering made the brake's rounds longer, and its pace then leapt between 0.08 and 0.42, where it had stayed under 0.25. A test noticed. A round of under 200 ms now regains at most 0.1.

## A long path looks the same

Both mends broke `progress`, and the seventh audit found it. It let a healthy path grow to 300 ms, which looks like a queue. A rescue there takes 0.84 s as it is.

| | longest stall on 300 ms, s | floods that broke at 0.8, of 19 |
| --- | --- | --- |
| as first written | **1.09** | 1 |
| Openings and rescues never wait. We had thought of this, and dropped it because the floods did not reward it. | **1.42**, on a busier machine | 3 |
| Beyond 150 ms, nothing gathers and no credit is withheld. | | The flood above broke again: a queue that once passes 150 ms stays there. |
| Beyond 150 ms, no credit is withheld, and messages gather for 10 ms. | **1.01** once, at the moment when the path grew | |
| And a flow whose credit is withheld still gets its first 32 bytes at once. Chosen. | [see the audit](../measurements/black-box-audits.md#the-seventh-audit) | 4 |

Until a long trip has been timed, a path that has just grown cannot be told from a sender that has stopped. In virtual time a new flow's first byte then took up to 0.73 s, and takes 0.45 again. For flows that open about half a second later it can still take 0.81.
So we gave back part of the gain on the floods. A healthy host on a long path comes before one that is configured for more than it can carry.

## Was it only the simulator?

Partly. Its slow host pays for each packet and nothing for each message, which flatters any gathering. It also charges a receiver one packet for each rescued byte, even if the sender wrote them together, which does the opposite.
We tried a model that mends both, at 400 bytes' worth for a message. It was harsher: at 0.8, 13 floods broke without gathering and 7 with it. We left the model as it was, so that the tests did not change with the code.

Then we starved a real agent. Emulated: 8 hosts at 100 Mbps on a shared machine, with 2,000 coflows coming to or from one whose core a real-time spinner takes. Each figure is one run's longest stall, in seconds.

| the agent is left | `fe8c0bc` | a draft of gathering |
| --- | --- | --- |
| 7.5% of a core | 0.69, 0.70, 0.48, 0.47 | 0.75, 0.60, 0.46, 0.48 |
| 5% | **1.8, 1.4, 1.4, 18** | **1.5, 1.05**, 0.84, **1.07** |
| 5%, under a profiler | **1.6, 14** | **8.8, 8.8** |
| 5%, with 240 new flows a second | 0.92, **3.2** | 0.78, **6.5** |

**So on this machine it makes little difference.** A packet on the loopback is cheap, and the profile shows another limit: a third of that agent's time goes into looking at every flow ten times a second, and a seventh into leases.
Gathering is for machines like [our real ones](the-brake.md), where a packet cost as much as 6 KB, and we could not try it there. We keep it because it does nothing on a path that neither queues nor has grown longer, and the simulated collapse may be what 400 of those machines showed.

What is left is the cost of the promise itself. Each waiting coflow must get a byte every second, so some host is always too slow for some number of them. Only admission could remove that, by queueing coflows that name a host in distress. We have not built it.
