# Paying by tenant, and rescuing by coflow

With [the brake](the-brake.md), a slow host still broke `progress` and `tenant_share` once it could carry under 70% of its ports, although the promises need about a tenth.
And 5,000 busy streams [could fall to 3 Gbps](a-thousand-streams.md#what-is-left). Both had one cause. The promises are made to tenants and coflows, and we kept them for each *flow*, at three messages about twice a second.

We had a simulated slow host print what it held in the burst: 200 flows, of 50 coflows and 33 tenants on its two ports together. It could pass 1,400 packets a second beside its payload, and claims and pleas alone asked for more.

Unless they say otherwise, figures are simulated: `peak` on 100 hosts with `--scale 250 --round-trip 1ms`, as geometric means of three seeds, with the worst stall and shortfall.

| `--slow-hosts` | `5e3081c`: small p99 | mean CCT, ms | stall, s | share short, s | `5a9a183`: p99 | CCT | stall | short |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 6.3 | 829 | 0.40 | 0 | 6.2 | 820 | 0.41 | 0 |
| 1.2 | 12.3 | 1,007 | 0.46 | 0.1 | 11.8 | 941 | 0.44 | 0.2 |
| 0.8 | 37 | 1,747 | 0.79 | 0.5 | 19 | 1,295 | 0.61 | 0.2 |
| 0.6 | 171 | 2,826 | **1.4** | **1.7** | 33 | 1,839 | 0.49 | 0.3 |
| 0.5 | 520 | 3,984 | **5.2** | **42** | 51 | 2,308 | 0.64 | 0.3 |
| 0.4 | 1,770 | 7,670 | **13** | **50** | 96 | 3,132 | 0.94 | 0.4 |

Without slow hosts nothing moved by more than 2%: at full scale, 3.08 and 716 ms before, 3.06 and 713 after. **The edge has moved from 0.7 to 0.4, and is still there.** At 0.4, variants that differed in nothing
that should matter stalled for 0.9 to 1.1 s, and at 0.35 for 1.5 s. By then the slice, the rescues and the opening of flows are all that the host does.

## The share

We weighed three designs on paper, and built the last.

1. **Pay each flow more, less often, at random phases.** The errors of a tenant's flows then mostly cancel. With the six flows that a tenant has on such a port, their spread was to be 0.3 s of the share: a promise by luck.
2. **Keep today's scheme, and switch to a cheaper one under strain.** It risks nothing on healthy hosts, but is two mechanisms, of which the delicate one would seldom run.
3. **One debt for each tenant on each port.** It grows by what the tenant's flows are due, and whatever any of them moves pays it off. At 320 ms of the share it is paid through the flows that have waited longest,
   two frames each at least. Either port may do so, and the other obeys. Claims, answers to claims and the rule for a "content" tenant all went.

The price is that a port must know each flow's due at the far end, which [we had avoided](the-slice-as-a-debt.md). It rides on every message, and each end works out how wrong the other's figure has become since.
It speaks up only when that is worth 150 ms of the due there, which for a flow between a crowded port and a quiet one is almost never.

**The first version passed 250 random runs, and had a hole.** When a peer dies, the other tenants are owed its part from that moment, and their host finds out up to 0.8 s later. Then came the usual wait for a payment, on top. We found that by adding up
the delays and not by a run, and wrote the test that fails. A due that reaches a new peak is now taken to have done so 420 ms ago.

**With a slice of 40%, 2 seeds of 490 then broke the share**, by 1.1 and 1.3 s. We blamed the paying ahead, and less of it did help, erratically: seed 529 went from 1.3 to anywhere between 0.2 and 3.3. We weighted payments by tenant, which did nothing, and took that out.
Printing the debts showed a path of 10 ms whose credit was at its cap. The cap allowed for one crowd's slice, and the port was paying [two](who-is-at-fault.md). With room for both, the ten worst seeds were all under 0.25 s.

## Progress

[Our first design](the-slice-as-a-debt.md) had rescued one flow for each coflow, and failed when that flow's reader was resting with room in its buffer. We had said that knowing would need a report for every read. It needs one only when a coflow
has had no known read for 200 ms: the agent then asks its client to report the next. If the rescued bytes are not read, the coflow's other flows are rescued 200 ms later.

Who rescues? If receivers did, a slow sender of a wide coflow would answer all of them, and the other way round. So the end with more of the coflow's flows does. Both ends say that number in each message, and so agree.

The second try can feed itself. On a host whose queue is over 200 ms every first try looks lost, and 400 rescues a second kept the queue there. Such a host now waits for four of its own round trips: p99 at 0.4 went from 168 to 116.

The pleas had also been how we knew that peers were alive. That is now a call on each *peer* that has been quiet for half a second. With 2,000 hosts there are about as many peers as flows, so a healthy host saves little by all this.
A strained one asks to be called every 3 s, and its peers suspect it meanwhile.

## The brake, again

Those two changes took p99 at 0.5 from 520 to 132, and the promises still broke. What filled the queue now was traffic that no one had promised: small coflows, which the brake never held, and large ones at its least pace of a fifth.
We had set that floor because lingering flows were dear, which was no longer true. The pace now goes down to 4%, and small coflows are held to twice the pace. So that a long path does not brake a host to a halt, the queue that it bears grows as the pace falls below a half.

| at 0.5, when we tried it | small p99 | stall, s |
| --- | --- | --- |
| a least pace of a fifth | 132 | 1.34 |
| of 4%, and small coflows never held | 78 | 1.02 |
| and held to five times the pace | 61 | 0.92 |
| to twice the pace | 54 | 0.61 |

Bearing the longer queue from a pace of 0.75 on gave 2 to 6% better mean CCTs. But on 40 seeds of 20 hosts its p99 was 16.3 against 15.1 (17.5 before all this), and that is our number.

Two old rules turned out to be harmful. A flow on a path of over 250 ms used to lose its share, to shed load; with cheap payments that only broke the promise, by 15 s at 0.4. And a strained host now hears too seldom to keep a doubt alive,
so whichever few flows were out of doubt were paid the whole slice, and p99 at 0.4 was 411. It now goes by each flow's last round trip.

## What it costs

- A flow no longer gets a byte every 0.6 s, but every 10 s at least. Nothing promised more.
- A coflow whose rescued reader rests waits 0.6 s for its next byte, so that is now the usual worst stall of a random run, where it was 0.4 to 0.7.
- A strained host may take 3 s to notice a dead peer to which it owes nothing.
- For a tunnel, "read" means taken by the program's socket. A program that leaves most of its connections unread, with room in their buffers, gets a byte on the others only in their turn.
