# A server's kernel guards its own port

2027-01-10

Status: current

Figures are emulated, on ports of 80 or 100 Mbps and shared cores. Each is one run.

## The problem

Only the kernel that opened a connection held it from the start. The server's kernel learnt of it from its own agent, and that from the client's. With either agent down, each client paid its own floor and nothing added those up.
[A dead agent's port](../bugs/in-place/a-dead-agents-port-had-no-limit.md) carried 2.6 times its capacity, and a sound one 1.5 times.

## Which connections?

The server must hold just those that a client's kernel holds alone. Any other that it held would run at the floor for no reason, perhaps for ever.

| option | verdict |
| --- | --- |
| Take a slot for every accepted connection on a listed port. | Not built. It changes how every sound connection begins, and holds strangers. |
| Hold those from a host's address that move with no claim. | Not built. It misses pods and second addresses. It would also hold a host that has left, that is released, that does not list the port yet, or whose connection is older than the setting. The server's agent cannot tell a dead peer from one to which it has no link. |
| The client marks its own ACKs with an option. | Not built. A path that drops the option's segments would stall the connection. |
| The client sends a signal with no key. | Not built. A signal's ACK is one byte old, so a listener answers it with a reset. Waiting until the server has answered would let every short download pass. |
| **The client sends a copy of its ACK, with an option.** | **Chosen.** TCP could have sent that segment itself, so it harms no server, with or without the programs. |

The copy keeps the timestamps. Without them, a server that has sent a SYN cookie would make its socket with no window scale.
The first call is sent twice, since it may only complete the handshake. That spared a table of the calls that came before their sockets.

## The rule

- A client calls at most ten times a second, ahead of a segment that leaves anyway, and only while it is at the floor with no signals. Two living agents cause no call.
- The call names the tenant, so the server's caps hold too. A living server charges them as it does for any connection at the floor.
- The guard is a lease. It lapses when the connection moves for half a second with no call. So the off switch, a release and `in-place remove` on the client need no message of their own.
- The kernel frees the slot of a closed connection that no agent has seen, since a guard counts nothing.
- The agent may be adopting the socket at the same moment. A swap of the socket's tag decides, and the loser frees its slot.

| | before | now |
| --- | --- | --- |
| a dead agent's port, as the server of five hosts | 2.6 | 0.52 |
| a sound port that is full, and a client with no agent | 1.5 | 1.04 |
| a tenant with one such connection and one sound one, in caps | 1.42 | 1.00 |

## What it costs, and what is left

A connection at the floor takes a slot on its server, and ten more packets a second. An agent that is over 100 ms late has its new connections guarded too, until their claims arrive.

Two floors in series lose a little. With the client's agent dead, a fetch of 100 KB on a new connection took about 20 ms, where it took 10. The first version took 75 ms, since a guard began with no savings.
A pod whose agent is dead got 6% to 20% of a port from a living server, where it got 10% (KN1). So that bug's test now stops both agents. It has thereby lost its case in which only the client's agent is dead, and no test checks a pod's rate in that case. It could not stay marked as expected to fail, since it sometimes passes.

A path that removes option 253 removes the calls, and the server's port is then as unguarded as before (GD1).
An upload's first flight, of at most TCP's initial window, arrives before the server can lower its window. Only its client's floor pays for that.

**Tests.** `guard_test.go` in `agent/inplace`.
