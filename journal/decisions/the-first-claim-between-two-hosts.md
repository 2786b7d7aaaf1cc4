# The first claim between two hosts

2027-01-10. Status: current. It follows [A claim is a label](a-claim-is-a-label.md).

## The problem

That entry made a claim cheap on a connection that has had one before. But a large cluster has few of those. On `peak` with 40 hosts, half of 3,942 claims were their connections' first, and 37% waited for the other host. Among 2,000 hosts nearly all would.
We traced single claims, with a line for each message, step and call of the kernel. These times are from one busy machine, in µs after the program's order.

| | a connection that has had a claim | a new one, to a new host |
| --- | --- | --- |
| the agent has checked the ticket | 470 | 560 |
| its `Open` leaves | 740 | 1,000 |
| the server's agent has the claim | 1,500 | 1,840 |
| the program has its answer | 1,000 | 2,700 |
| the server reads the first byte | 1,160 | 3,140 |
| messages | 5 or 6 | 12 |

The new one had two `Resume`s, and three or four relayed signals. All of those asked for bytes that nobody had written, and one or two lacked the key without which the other kernel ignores them.

## Six messages for a new connection

| change | why it is safe |
| --- | --- |
| Each claim's first flows are brief, and not only a promised claim's. | A brief lane used to fail whenever its link broke. Now the agent that took it says so in its `Resume`, and it goes on. An agent that has missed a message while it checked the ticket sends a `Resume` after all. |
| Nothing is relayed until a ping has gone unanswered for 20 ms. | The ping carries the first ask. A host whose last pairing had no answer gets relays at once, so a firewall costs one wait. |
| The server's kernel sends no first ping. | It reached the client before the key did, and so could never be answered. |

A promised claim's program writes before the kernels have heard each other. That segment was held at the interface, which TCP takes for congestion, so the connection left slow start at once and for good.
With 15% of new connections, flows of 20 KB took 18,000 packets of data and not 14,000. It is now held in netfilter, as any later one is.

## Invitations

A pool's claim was answered early only if the server's host had accepted one for that server. So the first on each route waited for both agents, with a goroutine, a query of the socket's owner and an urgent report of its own.
On 160 hosts a small shuffle spent a third of its median time opening, and half of its tail.

| how the client's host could know | verdict |
| --- | --- |
| It assumes that all hosts are alike. | No. One with `encrypt_payload` would reset the connection, where a refusal lets the program take a tunnel. |
| The link's greeting says so. | No. Links come up while the kernel's programs still load. |
| The directory says so. | No. It would outlast the agent that said it, and ports are each host's own setting. |
| **The host says so on each link that it accepts, once it is ready.** | Chosen. It costs one message for a link, and ends with that link. |

An invitation names the link's two addresses as the server sees them, and its ports. It covers only connections between those, so pods, further addresses and translated ones wait once, as before.
A host must take a promised claim even if its port is crowded. So it withdraws its invitations when that first happens, and renews them a minute after the last time.

It has a cost. If the server's host cannot find the socket, as behind a translated port, the first claims now lapse, and only the next hears why.

## Measured

These are 900 flows of 20 KB among 32 hosts, in shuffles of six, so that nearly every claim is its route's first. They ran in turn on six cores of a busy machine, before the kernels paired by themselves.

| | before | six messages, and invitations |
| --- | --- | --- |
| messages | 8,800; 8,800 | 5,400; 5,400 |
| packets on the links | 14,000; 14,000 | 9,300; 9,100 |
| median CCT, ms | 12.0; 11.3 | 10.3; 9.5 |
| of that until the last claim was answered | 7.0; 6.2 | 3.6; 3.5 |

The first change alone took the messages. One run of `peak` on 160 hosts and 32 quiet cores had a median opening of 109 ms, against 178 to 298 on another machine. Its bytes then took 120 ms and not 65 to 82, and its mean CCT was the same.

These are `peak` on 40 hosts and six cores of a busy machine, in turn, once the kernels paired by themselves. The second column also has [the shorter ending](how-few-messages-end-a-claim.md).

| | without invitations | with them |
| --- | --- | --- |
| a small shuffle's opening, ms: median | 76; 51 | 25; 39 |
| the same, of the slowest 1% | 417; 438 | 115; 128 |
| the whole, ms: median | 302; 202 | 146; 223 |
| small p99 | 286; 233 | 158; 212 |
| mean CCT, ms | 1,444; 1,298 | 1,032; 1,270 |
| longest stall, s | 0.41; 0.48 | 0.38; 0.63 |
| thousands of messages | 56; 54 | 50; 53 |

The opening is clearly shorter. Some of that wait has only moved into the bytes' time, since the server's agent must still take the flow up. The rest is within the noise.

**The simulator does not model any of this.** Its claims wait for both hosts, and have one flow, with a `Resume` in the place of the flow back.

## What did not help

We meant to relay a promised claim's first ask behind its `Open`, which would save a round trip. But agents that wait for a core are slower than kernels behind a queue, and [it had lost on an idle link](a-claim-is-a-label.md#what-did-not-help) too. It was not built again.
