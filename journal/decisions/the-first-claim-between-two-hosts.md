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
