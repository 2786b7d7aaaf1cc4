# Signals were charged as data

2027-01-08

Status: current

Figures are emulated unless they say otherwise, by `bench run --scale 250 --links 1 --headroom 0.03 --transports in-place --congestion cubic`, and each is one run.
Runs of 32 hosts had 32 cores and Linux 6.18. Runs of 7 to 11 hosts had 8 cores of a shared machine and Linux 7.3. There one build varied by a fifth.

## The problem

Shuffles in place [lost to plain TCP](what-a-claim-costs.md#where-that-leaves-it) on 32 hosts, and won on links that were a fifth faster. The guess was that messages and signals overflowed the 3% of headroom. Smaller clusters hid the loss.

## The cause

A BPF program cannot allocate a packet. So a signal is a copy of the packet in hand, which the program at the egress hook cuts down to 94 bytes.
Linux 6.18 measures a packet for its queues before that hook. The link's shaper then charged a signal as much as the data that it was copied from.
Senders' links were full at 70% of payload. Their queues delayed the ACKs and credit of the other direction, and filled every receiver's window.

Linux 7.3 charged the right length. **So it was the kernel that hid the loss on small clusters, and not their size.** Nobody had compared the two machines' kernels.

Now a signal that has shrunk is sent to its interface once more, and is measured anew (`338c8a99`). Any shaper or fair queue on a real host would have made the same mistake.

| the first 7 s of `crowded`, 32 hosts | mean CCT, ms | makespan, s | payload, % of capacity | mean queue of a sender's link, ms |
| --- | --- | --- | --- | --- |
| plain TCP | 837 | 9.0 | | |
| streams | 445 | 9.9 | 84 | 0.3 |
| in place, before | 1,033 | 11.9 | 69 | 2.4 |
| before, with 13% of headroom | 975 | 12.6 | 68 | 2.6 |
| before, on links that are 8% faster | 867 | 11.4 | 73 | 2.7 |
| after, with the model of the wire below | 591 | 10.1 | 80 | 0.3 |

The run with 13% of headroom gave it away: the queue stayed, though payload and all known overhead came to 80% of the link.

Three more runs of the mended code had queues of 0.1 to 0.2 ms and makespans of 10.3 to 10.4 s, but means of 2,515 to 4,468 ms. Their machine's cores waited for its host for one to two minutes in all, and the process that plays the jobs fell behind.
[The performance page](../../docs/performance.md#against-plain-tcp) has repeated runs of the whole workloads.

The first 12 s of `peak` on 50 hosts, without coflows of 50 GB or more, went from a small p99 of 21.4 to 9.1, and from a mean of 164 ms to 128. Plain TCP had 41.8 and 151.

## What did not help

None of these is in the code. Each took a few lines.

| mean CCT, ms | 32 hosts, before the mend | 8 hosts with narrow coflows | simulated, 12 s of `crowded`; `habits` |
| --- | --- | --- | --- |
| unchanged | 1,033 | 454; 426; 442 | 591; 488 |
| lanes braked by the agents' round trip, as streams are | 996 | 386 | |
| a model of the wire: a second bucket takes what really left, and three times the counted overhead. Grants wait while it is 2 ms ahead | 1,043 | 421 | |
| an ask that is not answered in time shrinks to one frame, and only the quick queues ask for a whole window | 1,057 | | 575; 449 |
| all three | 1,030 | 375 | |
| no signal for a new epoch that has nothing to return | | 376, with 3.5% fewer packets | |
| a congestion window that is fixed at 100 segments | | 375 | |

On 8 hosts every variant lies within what one build showed on a quieter or busier machine. The brake [once cost two thirds of a port of 25 Gbps](in-band.md#measured). The smaller asks would slow a long path until the agent next looks.
The fixed window shows what holding a segment back costs, since TCP takes that for congestion: windows were 5 to 10 segments. A drop in netfilter would not count as congestion, and was not built.

## Wrong guesses

- **The right guess was made early, and thrown away.** On Linux 7.3 the shaper's bytes equalled the interface's, and the mend changed nothing. The test `TestAShaperChargesASignalOnlyItsOwnLength` cannot fail there.
- **Nine hosts on eight cores seemed to show the loss,** with means of 1.3 to 18 s. With more hosts than cores, the benchmark puts three agents on each core. Their steps were over 20 ms late for a third of the time. Seven hosts had 442 ms, against plain TCP's 608.
  The runs of 13 to 18 s were a collapse: a late heartbeat made the agent prompt every connection, which made the next one late. Now any step renews the heartbeat.
- **The first model of the wire stalled a host for 3 to 7 s.** It moved the bucket between two steps, and the kernel's own move was then added on top.
- **The simulator, given headers, ACKs and a window of 7 segments,** had 805 ms and no queue to blame. It was right about the design.
- **Slowing every clock four times,** to fit 32 hosts on 8 cores, still filled the cores.
- **A nice value of -10 for the jobs' process** did not help on busy cores: 3,772 ms against 2,970, on 11 hosts. It got 1.06 cores and not 0.80.
