# The tail on small, shared machines

2027-01-04, with additions on 2027-01-05

Status: current

On 200 machines of one core, small shuffles had a p99 slowdown of 19 to 26, where the simulator said 4.4. We had put that down to the
hosts' one core, without knowing which cost mattered. This is how we found out, and what of it was ours.

Figures are real unless they say otherwise: 60 one-core virtual machines and three coordinators, at scale 250, on the twelve seconds of
`peak` around its burst with the giants cut short. That has 477 small coflows, so a p99 is the fifth worst and jumps about. We therefore give p95 too.
The machines themselves changed from one quarter of an hour to the next: the same build registered in 3.1 ms, and later in 5.5. Only
runs within one table are comparable.

## Where the worst ones waited

We aligned the hosts' records by their quickest frames, and read the thirty worst coflows event by event. Nearly all were tiny and wide, and in the
burst. Hardly any waited at a gate. They waited 30 to 50 ms for the *job* on one of their hosts to run at all, while that host's agent went on moving a large
coflow, a frame each millisecond.

So the order on the ports was right, and the processor inverted it. A frame of 12 KB is a packet, its credit is another, and each passes through
the provider's tunnel in user space. A busy host handled 3,000 packets a second each way, and tunnel and agent both outranked the job.

## Fewer packets for large coflows

| a large coflow's frame | packets | agents + tunnels, core-s | small p50 / p95 / p99 | mean CCT, ms |
| --- | --- | --- | --- | --- |
| 1 ms | 2.35 million | 107 + 162 | 2.35 / 8.3 / 14.7 | 1,321 |
| 1 ms, agents at the jobs' priority | 2.35 | 106 + 148 | 2.31 / 7.1 / 13.1 | 1,319 |
| 2 ms | 1.60 | 97 + 120 | 2.14 / 7.1 / 15.2 | 1,236 |
| 3 ms | 1.34 | 90 + 108 | 1.94 / 5.3 / 9.5 | 1,219 |

Longer frames need more credit in flight, and that broke `port_capacity` at once: senders released 107% towards one port. The gate had kept
them under 105% by arithmetic on constants, which held only while credit and bucket together were under 5 ms. It now keeps a second ledger, of
arrivals. All that senders can have released in a window has either arrived in it or is still out as credit, so bounding that sum holds whatever the constants.
At first it forgot a third case: credit that is voided, by an abort, damage or a broken link, may have been used and never arrives. A test then had senders
release 106 to 110%. Such credit is now booked as arrived. The kernel [still counted more](../measurements/the-kernels-count.md), for two other reasons.

The trial also let a small coflow run 2.4 ms ahead of the bucket, so as not to wait out a long frame. On a fast wire that had 10 MB
arrive in less than its ideal time. It is within the promise, but no real port would do it, so we took it out: small coflows may pass over a long frame, and
keep to the port's rate among themselves.

We settled on 2.5 ms, for ports so slow that 32 KB take that long. From 512 Mbps up nothing changes, nor at the floor, nor for the policies that know no large coflows.
**It has a price** where the wire is as slow as the port, since a small coflow then does queue behind the long frame. The simulator models such a wire:

| simulated: small p99 / mean CCT in ms | round trip 0.2 ms | 1.2 ms |
| --- | --- | --- |
| frames of 1 ms | 3.50 / 1,176 | 4.93 / 1,378 |
| 2.5 ms | 3.90 / 1,171 | 5.04 / 1,233 |
| 3 ms | 4.38 / 1,200 | 5.28 / 1,270 |

We took the trade, because a port of 100 Mbps is nearly always a part of a faster link. Of seven constants that might have grown with the frame, holding credit for longer and
asking earlier made no difference, and were left alone. A cap on credit of under two long frames cost 3 to 23% of mean CCT.

Idle links sent packets too. Each was probed every 2 s, which on 200 hosts is 200 packets a second each way, in bunches. Links with flows on them need no probe, so it is now every 15 to 20 s.

## What was left

- **Our own measuring.** A loop that sampled each host's processes every 2 s took 10 ms of its core each time, and was the longest-running thing in the profile. The first table includes it.
- **Not the collector, and not page faults.** A first touch of a page costs 12 µs on these machines, and once took 100 ms, so we were sure of it. But in a profile of 47 hosts, the 71 gaps of over 6 ms
  ended at random instructions, 40 of them in the idle loop. The hypervisor was not running the machine. `GOGC=1000` was no better.
- **Priority.** With the jobs at the same priority as agent and tunnel, p95 was 6.9 and 7.3 where it had been 8.6 and 9.8, in alternate runs. A host whose cores are full should not put its agent far ahead of its jobs.
- **The floor of the test bed.** The small coflows alone, with every large one taken out, had a p99 of 7.5 and 7.0, while the whole workload had 19.7 and 18.7 in between. A shuffle is twelve hops in a row, and there each took a millisecond.

## Holding large coflows back did not help

If large coflows take the processor, treat it as congestion: when the agent's timer rings late, rest after each long frame, and recover slowly. We built that (e9083a8), and removed it.

| rest | small p95 / p99, two runs | mean CCT, ms |
| --- | --- | --- |
| none | 7.8 / 14.2; 7.0 / 12.2 | 1,287; 1,240 |
| up to 1.5 frames, from 3 ms late | 6.9 / 10.9; 7.9 / 12.3 | 1,474; 1,478 |
| up to 3 frames, from 2 ms late | 10.0 / 101; 7.4 / 14.7 | 3,296; 3,198 |

Even at well under half the throughput the tail stayed. A virtual machine that is not being run gains little by asking for less, when its neighbours take what it leaves.

## At 200 and 400, on a bad afternoon

The longer frames did not carry over to the tail on 200 machines ([the figures](../measurements/measurements.md#on-real-machines)). Those machines were far slower than the day's first: the small coflows alone had a p99 of 20,
and the old build, run on them for comparison, was no better than the new. Mean CCT did fall, from 2,102 ms in that one run to between 1,179 and 1,381.

Two guesses were wrong. We suspected the new probe of paths, which only our policy runs, but the host that we looked at had sent 7,000 datagrams among four million segments. And when promises
broke on 400 machines we suspected our shorter time-out for lost segments, but a host in the thick of it had repeated 1% of them.

What we did find is that **the promises cost packets**. Just after the burst, up to a quarter of one host's frames had the few bytes that rescue a flow from a stall. As many again were under 4 KB, and we take most of those for payments of the slice. Aalo sends neither, and had the shorter tail.

And **nothing pushes back when a host is slower than its gates**. Credit stops counting after 20 ms, so that a dead sender cannot pin a port. A host that is merely behind therefore keeps being granted more, and
the queue in front of its tunnel grew to seconds. The jobs' own repeats and pings then add to it: one such host sent 114,000 datagrams. Holding back on late timers was the wrong signal, as it fires on every hiccup. The right one is
probably the least round trip to *any* peer, which rises only when the queue is this host's own. [That guess was wrong too](the-brake.md).

## Links to everyone

An agent kept links warm to 256 hosts, and opened others when a flow needed them. In a larger cluster that puts dozens of handshakes in front of a wide shuffle, which is what
[limited a thousand hosts on one machine](wake-ups.md#a-thousand-hosts). With probes now rare, an idle link costs little but memory, so the default is 2,048. We did not compare the two on real machines.
On 400 of them, the host that we looked at had all its links within half a minute of starting.

Repeating a dial after 50 ms has a cost that we saw only in emulation: a process that fell behind opened over 260,000 sockets to bring up about 120,000 links. We kept it, since a lost SYN would otherwise
take a coflow's whole second.
