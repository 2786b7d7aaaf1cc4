# A host that is slower than its ports

2027-01-04, with additions on 2027-01-05

Status: current

On 400 small machines, `progress` and `tenant_share` broke around hosts that were short of their one core, and on 200 our tail was longer than Aalo's
([the runs](slow-hosts.md#at-200-and-400-on-a-bad-afternoon)). Gates granted at the configured rate whatever the host could carry, and the surplus queued where no priority reaches.

## First, a model that fails in the same way

Real machines cost too much to tune on, and change by the hour. So the simulator got `--slow-hosts`: on one host in ten, every message in or out passes one queue,
and a packet costs as much as 6 KB of payload, which is what our machines had shown. At the first try it had the whole signature: queues of seconds, both promises broken, and
Aalo's p99 at a third of ours. It also showed what we had missed. Once a queue passed 100 ms, every flow repeated its plea at each review, and the queue never drained again.

Simulated, `peak` on 100 hosts with `--scale 250 --round-trip 1ms`; geometric means of three seeds, and the worst of them:

| `--slow-hosts` | before: small p99 | mean CCT, ms | stall, s | share short, s | with all that follows: p99 | CCT | stall | short |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 6.7 | 832 | 0.40 | 0 | 6.3 | 829 | 0.40 | 0 |
| 1.2 | 19.6 | 1,080 | 0.42 | 0.2 | 12.3 | 1,007 | 0.46 | 0.1 |
| 0.8 | 182 | 1,756 | **1.5** | **8.0** | 37 | 1,747 | 0.79 | 0.5 |
| 0.7 | 480 | 2,467 | **3.8** | **17** | 79 | 2,216 | 1.00 | 0.8 |
| 0.6 | 1,076 | 4,041 | **7.3** | **35** | 171 | 2,826 | **1.4** | **1.7** |

Without slow hosts, small p99 and mean CCT stayed within 1%. With them, the last coflow ends up to 8% later.

## What the brake listens to

Both ends of a flow now time it. A host compares each round trip with the shortest that it has seen to that peer.

1. **Late timers** had been [tried before](slow-hosts.md#holding-large-coflows-back-did-not-help), and fire on every hiccup.
2. **The least delay to any peer** was our plan, since only a host's own queue delays them all. In the model it took p99 from 181 to 20. On real machines it did next to nothing.
   We had a starved host print what it saw: the least delay was 3 to 14 ms while the mean was 60 to 135. A real host has no single queue, but one for each connection, and some are always lucky.
3. **The part of all trips that is late** is what we kept. Over a quarter, by more than 5 ms, takes up to 40% off the pace; otherwise it gains 5% in 20 ms.
   We believed that one slow peer could not reach a quarter, as it answers so seldom, and a test that looked at a single moment agreed. But it holds the credit that the others would use.
   Late trips must now be from two peers or more.

The constants hardly matter: ten variations of them gave p99s between 34 and 42 at `--slow-hosts 0.8`.

## What it holds back

Only large coflows, and only their *asks* and *credit*. Holding back funded frames did as well in the model, but needed a second rule to keep that credit from going back.
Asks must be paced by the brake too, or a sender whose port looks idle asks for every flow that it has: without that, p99 was 74 instead of 44.
Braking small coflows as well gained nothing. Nor does the pace go under a fifth. At a tenth, mean CCT was 12 to 22% worse and the tail no better, since flows that linger all cost claims and pleas.

**The largest gain on real machines was not the brake itself.** A starved host was giving back a third of its credit. It runs in fits, and its bucket made up for only 1 ms of each gap, so
it could send 3 MB/s however much it was allowed. A braked gate's bucket may now be 10 ms deep, and credit is held for as long. Returns fell from about 330 a second to 30.
The simulator could not have shown this, as its timers are never late. It did find, within 800 seeds, that the deep bucket outlived a lease and broke `floor`.

Real: 60 one-core machines, on six of which a real-time process took 75% of the core, which left the agent, its jobs and the tunnel about 14%. The file is the twelve seconds around the burst.

| | small p99, each run | mean CCT, ms | longest stall, s |
| --- | --- | --- | --- |
| no brake, but fewer pleas | 278; 1,092; 534 | 2,900; 4,235; 3,941 | 0.85; 3.9; 2.2 |
| by the least delay | 296; 286; 246; with 2 ms less tolerance, 776 | 3,781; 3,751; 3,711; 3,984 | 0.79; 1.1; 1.3; 2.1 |
| by the part that is late | 374; down to a pace of 0.08, 304 | 3,590; 3,495 | 0.97; 2.4 |
| **and a deeper bucket** | 102; at 25 ms deep, 1,611 | 2,591; 3,967 | 1.06; 7.1 |

**These runs prove little by themselves.** Each is decided by its unluckiest machine: in the last, one host managed a fifth of the messages that it had in the run before.
We trust the counts on the one host that we watched in every run, whose payload doubled with the deeper bucket and whose round trips fell from about 100 ms to 50.
The stall of 1.06 s was one flow between two hosts that were not starved, while the receiver's probe saw its paths to two others pause. We could not find out more.
With 65% taken, one run each gave a p99 of 10.1 with the first brake and 17.4 without, and a third collapsed, as follows.

## Our probe sank the host that it watched

That host got 97,000 datagrams. Everyone who found it slow pinged it 40 times a second, which on 400 machines is more than it has to give. So the earlier breaches there were probably partly the test's own.
Our first repair pinged less and, as the review showed, excused more. [The one that stands](../measurements/black-box-audits.md#the-fourth-audit) excuses no more than the old.

## Slow, or only queued?

The promise leaves a flow on a path of over 10 ms out of its neighbours' crowd, so gates had stopped paying such flows. But a host's own queue looks just the same, and excuses nothing.
A gate cannot tell, and now does not try: it divides the slice once without the doubted flows, for the others, and once with them, for these **guests**, who are paid last.

We tried having no doubt at all, and paying guests at any delay. Both collapsed, with stalls of 5 to 59 s: a doubt had also been what shed load. So over 250 ms a flow still loses its part, and `progress` comes first.
Keeping the share costs the tail: at `--slow-hosts 0.8`, p99 was 24 with no guests and 36 with them.

An agent that is stopped for 25 ms in every 100 slipped through, since most of its trips are prompt. Remembering late trips for longer mended that, and made guests of healthy hosts on a noisy machine, among whom the really distant then diluted them.
What works is that a host knows when it has been stopped. It says so in its messages, and such flows are a third crowd, between the two.
The next audit found three more patterns. One long stop now counts too. The other two fail only with a slice of 40%, where the floor has no room to pay two crowds, and one of them may be the price of this change: [that is another entry](who-is-at-fault.md).

## Fewer messages

A plea is sent once, and once more before giving up. Flows petition in eight shifts, and not all at the review. A few bytes are acknowledged by the next credit. Letting every paid flow wait 400 ms for its next claim, and not 300,
took p99 from 61 to 36 at `--slow-hosts 0.8`, but cost one random run 0.5 s of the share's margin. Only doubted flows do so now, which keeps both.

**What is left is that the promises cost three messages for each flow, about twice a second.** With claims and pleas switched off, p99 at `--slow-hosts 0.7` was 26 instead of 79, and at 1 it was 14 instead of 18. The promises are to tenants and coflows, of which
such a host has a fifth as many as flows. Paying by tenant would need each end to know the other's due, and a reader to say when it has taken a byte. That is [what we did next](paying-by-tenant.md), and it is also [what 5,000 busy streams run into](a-thousand-streams.md).

## A test that had been winning a race

With the whole cluster on one core beside four busy loops, `explain`'s test of the allowance passed before these changes (3 runs of 3) and failed after them (5 of 5), whichever one of them we switched off.
It starts a coflow together with a flood of thirty from the same tenant, and expects it to be overtaken by another tenant's giant. We had the receiving gate print its grants four times a second.

The allowance did bite: the flood ranked five queues or more below its own. But it reaches each queue only once the tenant has had more there than one coflow could, and in the first second or two the test's coflow
had moved over 100 KB and got ahead of it. From then on it was ranked, rightly, as the lone large coflow that it was. Before, it had moved about 30 KB by then. There were two sources, and either is enough:

- **The slice.** The flood's sender was doubted and the coflow's was not, so it was alone in its crowd, and was paid a tenth of the port instead of a 650th. That is what the promise asks.
- **The deeper bucket.** A braked port makes up for its gaps, and what the flood was too slow to ask for went to the coflow: 30 to 90 KB in a third of a second, instead of about 10. The flood got no less.

With no doubts the test passed once in 5 runs, and with the shallow bucket too, 5 times in 6. So the gates were right, and the test was wrong. Its coflow now starts once the flood is being held back, and both must be blamed on the allowance.
The printout also showed [a wrong answer of `explain`](seeing-it.md#explaining-and-three-wrong-answers).
