# Overload must end

2027-01-08

Status: current

All figures are emulated, with four hosts in network namespaces on a virtual machine (AMD EPYC, Linux 7.3).

## The problem

A stress test ran small coflows in place at 65% of ports of 1 Gbps. After 10 s with no coordinator, or of double arrivals, the cluster carried half of what was offered, and never recovered. Through tunnels, first bytes after
an outage took over the second that `progress` promises. No benchmark had a backlog of coflows, so `bench backlog` was written first. It keeps so many coflows under way at each host. About 4 is usual at that load, and an outage
of 10 s leaves 170.

Below 4 Gbps an agent has one thread. Every cause turned out to be work or room that grew with what *waited*, and was taken from what was being *served*.

## The causes

| Found by | Cause | Cure |
| --- | --- | --- |
| Profile: 42% with 1,100 connections in place | A sweep visited every connection every 10 ms, under the lock. | A timing wheel: a quiet connection's rests double up to 100 ms (33fd6c69). |
| The gate's room: 18% of a slow port | Each waiting connection kept room for messages, and for a grant too small for TCP to use. | Room only for what can pass without a grant (9599f8eb). |
| The port idle after each review | A review probed hundreds of coflows at once. The queue that this caused then shrank the port's window. | Probes leave in 16 batches, 4 ms apart (1fe97258). |
| Profile: a fifth with 1,000 tunnels | Each look at a program's socket made a netlink socket. | One is kept (1543e781). |
| Profile: 16% in Unix sockets | Tunnels spoke to their own agent through a socket pair. | A pipe of references in memory (873b7364). |
| Profile of the 2 s after an outage: **61%** | Each tunnel's port that closed had the kernel walk its whole table of sockets for handshakes. Ports that closed together were meant to share a walk. But the walk held the only thread, so no other port could ask meanwhile. | Walks get a tenth of the time (ec1e4edc). |
| First bytes all came at the end of the burst | Hundreds of tunnels' handshakes shared the processor, and all ended as late as the last. | 32 at a time for each thread, in rotation among tenants. The others wait before they get a port (5d879376). |

## Results

`bench backlog --duration 4s` on eight cores, old and new in turn. Cells give the part of the ports that programs read, in %, for each of three runs. Every run drained.

| coflows a host | 4 | 40 | 400 | longest stall at 400, s |
| --- | --- | --- | --- | --- |
| streams, b17298d3 | 94; 91; 90 | 97; 97; 97 | 84; 92; 94 | 0.4 |
| streams, 0851369c | 91; 92; 93 | 98; 97; 97 | 93; 93; 93 | 0.4 |
| tunnels, b17298d3 | 77; 72; 78 | 68; 70; 72 | **2; 20; 14** | 5.0 to 6.6 |
| tunnels, 0851369c | 86; 87; 86 | 91; 93; 87 | 64; 63; 59 | 0.7 to 0.8 |
| in place, b17298d3 | 90; 90; 90 | 92; 92; 92 | 68; 66; 68 | 0.5 to 0.7 |
| in place, 0851369c | 91; 91; 89 | 93; 93; 92 | 82; 85; 78 | 0.5 to 0.6 |

Each change by itself, as what 0851369c loses without it, at 400 coflows:

| without | on | with all | without it |
| --- | --- | --- | --- |
| the timing wheel | in place | 82; 85; 78 | 73; 76; 75 |
| the smaller room | in place, 100 coflows at 50 Mbps | 87; 87; 86 | 75; 74; 74 |
| batches of probes | in place | 82; 85; 78 | 80; 79; 72 |
| | streams | 93; 93; 93 | 92; 92; 90 |
| the paced walk | tunnels | 64; 63; 59 | **22; 23; 23**, with stalls over 4 s |
| the kept netlink socket | tunnels | 64; 63; 59 | 67; 68; 68, so **no gain was shown**. These runs came later, when the machine's other cores were quieter. |

The pipe was measured once, before the paced walk, on seven cores of a busy machine: 75 became 88 at 40 coflows, and 44 became 58 at 400.

**After an outage of 10 s,** with 80 tunnelled coflows a second on ports of 100 Mbps, 758, 810 and 725 of about 1,850 coflows waited over 1 s for a first byte at b17298d3, at worst 3.8 s. At 0851369c none did, in three runs.
In single runs on the busy machine the worst wait was 0.85 s with the paced walk alone, and 0.39 s with turns too.

**In place,** in single runs on that machine with 325 MB/s offered: after the outage the cluster carried 410 to 450 MB/s, but for 15 s at 280 to 350 with its cores up to 87% busy, and was back to normal after 50 s. After 10 s of double
arrivals it carried 426 to 446, and was back after 20 s. No coflow stalled for a second or missed its deadline.

**Again, since [the kernel grants](in-band.md),** in one run each on seven cores. No byte was wrong, no job failed, and no coflow stalled for a second.

| | commit | offered, MB/s | carried while the backlog drained | the median job is back to normal |
| --- | --- | --- | --- | --- |
| in place, no coordinator for 10 s; watched for 40 s more | `fa2d3fc0` | 325 | 400 to 461 | after 30 s |
| in place, double arrivals for 10 s | `1aa0e418` | 325 | 453 to 469 | after 10 s |
| tunnels, no coordinator for 10 s | `1aa0e418` | 19 | 35 to 42 | after 10 s |

The soak of 15 minutes on three cores was not repeated. [Other runs on too few cores](../measurements/auditing-in-place-again.md) broke `progress`.

## Wrong guesses

- **That the client spreads its retries too little after an outage.** The burst is real, but an agent must bear it from any client.
- **That turns alone would do.** Before the walk was paced they made it worse: 825 stalls, at worst 2.8 s, against 64 and 1.3 s. Probably ports then closed one by one, and shared even fewer walks.
- **That waiting tunnels hoard their tenant's memory,** and leave the one being served 32 KB. With 2 GB instead of 112 MB, two hosts carried 67% against 72%.

## Batches of probes broke a slow host

`TestPromisesHoldUnderAFloodAtASlowHost` passed at 9599f8eb. With the batches a tenant was 55 s of its share short, and 1,272 of 4,587 coflows did not finish.
A slow host [pays for each packet](gathering-messages.md#packets-without-payload). A review's probes had shared one packet for each peer, and now took up to sixteen, as did the answers.

Simulated: the first 75 s of `workload squeeze --hosts 4 --seed 1 | sim - --scale 250 --slow-hosts 0.8`, with `--seed` 1 to 8.

| probes leave in batches | seconds of the share short, of 1 allowed |
| --- | --- |
| always | **17.2 to 19.6** |
| never | 0 to 0.42 |
| unless the host counts as flooded, with a queue of 30 ms | 0 to 0.93 |
| unless its queue is over 10 ms. Chosen. | 0 to 0.42 |

The gain of the batches on real agents was not measured again. An agent with such a queue goes without it.

## What is left

- At a hundred times the usual backlog an agent's one thread is 95% busy, so tunnels keep 70% of their best and connections in place 85 to 91%. `progress` costs about three probes a second for each waiting coflow.
- With 100 coflows in place on ports of 50 Mbps, the links' counters showed 107 to 112% in the busiest 100 ms, against 102 to 106% before. They include the agents' own messages and TCP's repeats, which the promise leaves out.
  On pooled connections with as large a backlog, `bench run` saw TCP send 96 and 97% of new payload. Payload alone was not counted on fresh connections.
