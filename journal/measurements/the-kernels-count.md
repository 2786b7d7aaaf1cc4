# Why the kernel counted more than the gates

2027-01-04

`bench run --links 2` puts each host on a link twice as fast as its agent is told, so the kernel's counters check `port_capacity` from outside.
With [longer frames](../decisions/slow-hosts.md#fewer-packets-for-large-coflows) they read 1.053 to 1.063 of a port in 100 ms, where they had read 1.047 at most. The gates' records said 1.049.
We guessed that the difference was the agents' own messages. That was half of it.

Figures are emulated unless they say otherwise: `peak` on 50 hosts at 100 Mbps, to just after its burst, on a shared machine.

## Sorting the bytes

We captured every packet at the switch, sorted its bytes by kind, slid a window over them in steps of 0.25 ms, and set the agents' records beside the worst.
The counters are read only every 10 ms, so they miss the very worst: in this run they said 1.053.

| % of a port in 100 ms | on the wire | payload | its headers | other messages | coordinators | repeated | released, by the records |
| --- | --- | --- | --- | --- | --- | --- | --- |
| worst egress | 107.4 | **107.0** | 0.4 | 0.1 | 0.0 | 0 | **102.2** |
| the next | 107.2 | **106.0** | 0.5 | 0.6 | 0.1 | 0 | **102.6** |
| worst ingress | 106.1 | 103.2 | **1.1** | **1.7** | 0.1 | 0 | 103.2 |
| the next | 105.8 | 104.5 | **0.6** | **0.6** | 0.1 | 0 | 104.5 |

We had suspected our short time-out for lost segments. None of the ten worst windows on either side had a repeat. The two sides had different causes.

## Egress: the kernel was pacing our links

More *payload* left a host than its gate had granted in that window, so something held bytes back and let them out later. The packets showed pieces of five segments, each acknowledged
within 0.1 ms and then followed by a gap: 1.7 ms, 1.5, 1.3, 1.1, 1.0. Each gap was about seven eighths of the last, which is how TCP smooths its round trip. The socket was being paced, at a rate taken from a round trip that was far too long.

We thought that we had dealt with pacing. This machine's default is BBR, so agents chose CUBIC for each link. But they chose it once connected. By then BBR has turned on the socket's pacing, and CUBIC leaves it on.
On loopback, after a few delayed acknowledgements, six frames of 31 KB in a row took:

| CUBIC is chosen | ms |
| --- | --- |
| after connecting | 17, 11, 5.8, 3.0, 1.6, 0.8 |
| before | 0.05, then 0.01 |

So the listener and the dialler now choose it. Writing the test showed a second hole: this kernel lets only root choose CUBIC. Any other agent now takes Reno, which everyone may.
A host with the `fq` queue paces every socket anyway. We have not measured one.

## Ingress: messages on top of a full ledger

The ledger let payload reach 104.9%. Each message had a header of 92 bytes (now 100), and at 100 Mbps those add 1 to 4%. Both gates now count the messages that pass their port, and take them off what payload may have.
They take 3% at most, or a flood of messages could shut a port and break `progress`. The bucket does not count them, so a port pays only when it is near the limit.

| | the counters' busiest, in | simulated: mean CCT on 60 hosts, ms |
| --- | --- | --- |
| at first, three seeds | 1.047 to 1.054 | 1,168 |
| links not paced | 1.042 to 1.055 | the same |
| messages counted | 1.042 to 1.049 | 1,175 to 1,179 |
| and 0.5% kept free | 1.035 to 1.039 | 1,178 |
| **or payload remembered for 101 ms** | 1.036 to 1.047 | 1,178 |

Counting alone left no slack. Keeping a part free gave the most, but a port that had voided some credit then fell short of 100%, which a test forbids. So did counting each message a quarter over.
Remembering longer does not touch a first window. It also answers what the capture still showed: a frame that reaches the wire half a millisecond late, and lands in the next window.
We did not try a shorter header, which would lower the cost and bound nothing.

## What it gave, and cost

On a machine of its own, in turn with the old build, twice on each of seeds 1 to 3:

| | before (`7a3baab`) | after (`f624e21`) |
| --- | --- | --- |
| the counters' busiest | 1.052 to 1.059 | out 1.034 to 1.040, in 1.036 to 1.047 |
| a small coflow's median transfer over its ideal, ms | 0.71 to 1.04 | 0.32 to 0.57 |

| simulated, 100 hosts, seeds 1 to 3 | before | after |
| --- | --- | --- |
| 100 Mbps: small p99 | 4.02, 3.79, 3.83 | 3.98, 3.71, 3.86 |
| mean CCT, ms | 754, 807, 716 | 754, 820, 719 |
| 25 Gbps: small p99 | 3.13, 2.94, 3.08 | 3.18, 2.96, 3.04 |
| mean CCT, ms | 712, 765, 680 | 709, 772, 683 |

On links as slow as the port (`--links 1 --headroom 0.03`) we could see no change. Three whole runs each had a small p99 of 5.3, 8.4 and 9.7 before, and 5.6, 9.6 and 9.2 after, with mean CCT of 923 to 991 ms and 913 to 1,026.
That machine's cores were often kept waiting by its hypervisor, so a small change would not have shown.

**What is still not bounded** is what the agent does not see: repeated segments, the coordinators' traffic, TLS, and a write that is held up for long. In a capture of the final build, one port had 105.15% in its worst window, of which 0.8 was
repeats. The counters said 1.039 of that run.
