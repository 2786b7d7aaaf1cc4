# Paying by tenant, and rescuing by coflow

2027-01-04, with additions on 2027-01-05

Status: superseded by [the slice by round robin](the-slice-by-round-robin.md)

With [the brake](the-brake.md), a slow host still broke `progress` and `tenant_share` once it could carry under 70% of its ports, although the promises need about a tenth.
And 5,000 busy streams [could fall to 3 Gbps](a-thousand-streams.md#what-is-left). Both had one cause. The promises are made to tenants and coflows, and we kept them for each *flow*, at three messages about twice a second.

We had a simulated slow host print what it held in the burst: 200 flows, of 50 coflows and 33 tenants on its two ports together. It could pass 1,400 packets a second beside its payload, and claims and pleas alone asked for more.

Unless they say otherwise, figures are simulated: `peak` on 100 hosts with `--scale 250 --round-trip 1ms`, as geometric means of three seeds, with the worst stall and shortfall.

| `--slow-hosts` | `5e3081c`: small p99 | mean CCT, ms | stall, s | share short, s | `fe8c0bc`: p99 | CCT | stall | short |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 6.3 | 829 | 0.40 | 0 | 6.2 | 822 | 0.41 | 0.1 |
| 1.2 | 12.3 | 1,007 | 0.46 | 0.1 | 11.2 | 939 | 0.46 | 0.2 |
| 0.8 | 37 | 1,747 | 0.79 | 0.5 | 20 | 1,283 | 0.52 | 0.2 |
| 0.6 | 171 | 2,826 | **1.4** | **1.7** | 34 | 1,834 | 0.57 | 0.4 |
| 0.5 | 520 | 3,984 | **5.2** | **42** | 52 | 2,307 | 0.73 | 0.3 |
| 0.4 | 1,770 | 7,670 | **13** | **50** | 110 | 3,171 | **1.4** | 0.4 |

Without slow hosts nothing moved by more than 2%: at full scale, 3.08 and 716 ms before, 3.02 and 714 after. **The edge has moved from 0.7 to between 0.5 and 0.4, and is still there.** At 0.4, variants that differed in nothing
that should matter stalled for 0.9 to 1.4 s. By then the slice, the rescues and the opening of flows are all that the host does.

**Real processes did not show this gain.** We ran `peak` on 40 emulated hosts at scale 250, with four agents on one core, of which a real-time process took 60% or 80%. The old and the new ran side by side, on a shared machine:

| small p99, seeds 1 to 3 | `5e3081c` | `fe8c0bc` |
| --- | --- | --- |
| 60% taken | 9.8; 5.5; 4.3 | 11.9; 7.2; 4.6 |
| again, with four clusters at once | 14.4; 18.3; 11.6 | 13.0; 19.2; 17.6 |
| 80% taken | 15.5; 37.4; 14.9 | 16.6; 26.6; 15.9 |

The new one is worse in seven pairs of nine, by 5 to 50%, and its mean CCT by up to 4%. It is clearly better only in the hardest case, where mean CCT also fell by a fifth. Neither broke a promise, so these hosts were not past the old edge. What real processes do show is 5,000 streams that no longer collapse, and the audit's findings below.

We suspected that holding small coflows costs more than it saves on a host that runs in fits. **That was wrong.** We tried it later, with [gathered messages](gathering-messages.md), 80% taken, and the machine shared:

| small p99, seeds 1 to 3 | `5e3081c` | with gathering | and small coflows never held |
| --- | --- | --- | --- |
| the other 36 hosts on 4 cores | 243; 95; 47 | 76; 113; 42 | 210; 193; 58 |
| on 7 cores | 13.7; 89; 10.3 | 15.6; 22; 16.3 | |

Against the old design that is three pairs better and three worse. The new one loses by 14 to 58%, and twice wins by a factor of three or four, where the hosts are most pressed.

## The share

We weighed three designs on paper, and built the last.

1. **Pay each flow more, less often, at random phases.** The errors of a tenant's flows then mostly cancel. With the six flows that a tenant has on such a port, their spread was to be 0.3 s of the share: a promise by luck.
2. **Keep today's scheme, and switch to a cheaper one under strain.** It risks nothing on healthy hosts, but is two mechanisms, of which the delicate one would seldom run.
3. **One debt for each tenant on each port.** It grows by what the tenant's flows are due, and whatever any of them moves pays it off. At 320 ms of the share it is paid through the flows that have waited longest,
   two frames each at least if they have that much. Either port may do so, and the other obeys. Claims, answers to claims and the rule for a "content" tenant all went.

The price is that a port must know each flow's due at the far end, which [we had avoided](the-slice-as-a-debt.md). It rides on every message, and each end works out how wrong the other's figure has become since.
It speaks up only when that is worth 150 ms of the due there, which for a flow between a crowded port and a quiet one is almost never.

**The first version passed 250 random runs, and had a hole.** When a peer dies, the other tenants are owed its part from that moment, and their host finds out up to 0.8 s later. Then came the usual wait for a payment, on top. We found that by adding up
the delays and not by a run, and wrote the test that fails. A due that reaches a new peak is now taken to have done so 420 ms ago.

**With a slice of 40%, 2 seeds of 490 then broke the share**, by 1.1 and 1.3 s. We blamed the paying ahead, and less of it did help, erratically: seed 529 went from 1.3 to anywhere between 0.2 and 3.3. We weighted payments by tenant, which did nothing, and took that out.
Printing the debts showed a path of 10 ms whose credit was at its cap. The cap allowed for one crowd's slice, and the port was paying [two](who-is-at-fault.md). With room for both, and debts written off after 1.5 s, the ten worst seeds were all under 0.25 s.

## Progress

[Our first design](the-slice-as-a-debt.md) had rescued one flow for each coflow, and failed when that flow's reader was resting with room in its buffer. We had said that knowing would need a report for every read. It needs one only when a coflow
has had no known read for 200 ms: the agent then asks its client. If the rescued bytes are not read, the coflow's other flows are rescued 200 ms later.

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

Bearing the longer queue from a pace of 0.75 on gave 2 to 7% better mean CCTs. But on 40 seeds of 20 hosts its p99 was 16.3 against 15.1 (17.5 before all this), and that is our number.

Two old rules turned out to be harmful. A flow on a path of over 250 ms used to lose its share, to shed load; with cheap payments that only broke the promise, by 15 s at 0.4. And a strained host now hears too seldom to keep a doubt alive,
so whichever few flows were out of doubt were paid the whole slice, and p99 at 0.4 was 411. It now goes by each flow's last round trip.

## What the audit and the review found

By then 1,000 random runs were clean. [The black-box audit](../measurements/black-box-audits.md#the-sixth-audit) wrote workloads against the design, and broke it within ten minutes. Our random runs draw faults, and very ordinary traffic.
Three of the breaches were as old as the slice, and five audits had missed them.

| what the traffic did | how far short | old? | the mend |
| --- | --- | --- | --- |
| Seven readers rest with room in their buffers, and one reads. | 49 s of the share | yes | Unread bytes had paid the debt. An agent now asks its clients who is reading; the others' flows leave the slice, and what they left unread is owed again. |
| The others sip a byte every 80 ms. | 21 s | not tried | Our first question was "do you read?". It is now "have you come back for more, having read all that you had?". |
| Flows are given up after 250 ms, before their debt falls due. | 26 s | yes | The debt passes to the tenant's next flows. |
| Nineteen programs behind tunnels rest, and one reads. | 7 s without a byte | no | We had written that the socket's buffer counts as delivery, which was narrowing the promise to fit the code. A tunnel now asks the kernel what its program has left unread. |
| A crowd comes to the far port in step with its reviews. | 29 s | no | The due was always told at its lowest. We had reasoned that such errors cancel. Each message now also says what was due in between. |
| Thousands of coflows wait at a sender on the floor. | 1.5 s without a byte | no | Rescues come in bursts, and their credit went back after 3 ms. It is kept, and they are 32 bytes. |
| Credit for the slice keeps coming back. | 1.9 s without a byte | no | We had used one field for "an answer is due" and "a rescue is under way". |
| Every path takes 200 ms. | 1.2 s without a byte | no | The second try waited four round trips. It now waits four *queues*: what a trip takes beyond the shortest ever. |

The third old one was in [the count](the-final-count.md). On a path of 300 ms a stall of 0.98 s was also too close for us. A flow could change hands just before its rescue, so the end that gives it up now minds it for another half second.

Its last find was a slice of 40% on paths of exactly 10 ms, 2.3 s short. Both ports of a flow were paying ahead through different flows, to two crowds each, which is more than a port has; and the suspects were paid last.
They are now paid alongside the others, and paying ahead shrinks with the square of the slice. **That has a price.** With such a slice *and* a flood aimed at a slow host, stalls went from 6 s to between 8 and 21. They had been 20 s on the one that we ran with the old design; a broken promise either way.

We then ran the audit's generator on 300 new seeds. None broke, but one came to 0.94 s, so we looked. A whole debt was being handed to a flow with 100 bytes left, once in each review. A flow now takes only what it has, unless its sender says that more is waiting in the client.

Two mends could be abused, as the review showed. A tenant that opened twenty flows and gave up nineteen had the last one's due backdated each time, and got twice its share; the tenant's total must now have risen too. And readers that napped
between reads had every byte owed again, and took 78% of a port for a share of 5%. That is now limited to the share's own rate, **and they can still get up to four times their share** from the slice.

Asking costs little, since a reader that is blocked answers once and is not asked again until it has had bytes. `peak` is as fast as before all of these.

## What it costs

- While one host is suspected, a tenant on the others is paid as if that host's tenants were gone. With a slice of 40% on a noisy machine, a tenant that was due 4% of a port had up to 34%. A test of steering found that.
- A flow no longer gets a byte every 0.6 s, but every 10 s at least. Nothing promised more.
- A coflow whose rescue goes to a dead peer waits 0.6 s for its next byte, and that is now the usual worst stall of a random run. It was 0.4 to 0.7.
- A strained host may take 3 s to notice a dead peer to which it owes nothing.
- A tunnel cannot see into a program in another network namespace, and takes it to be reading while its socket has room.
- A port takes its peer's word for what the slice owes a flow. It used to check that against its own debt.
- There is more of it: the promises' part of `host` and `gate` has about doubled.
