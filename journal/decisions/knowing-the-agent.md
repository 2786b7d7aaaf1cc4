# How a client knows that it speaks to the agent

2027-01-09

Status: current

## The problem

The agent's API is on `127.0.0.1:7404`. While the agent is down, any user can listen there, and every client sent that listener its token or ticket ([U22](../bugs/security/a-stranger-on-the-agents-port.md)).
A client has nothing but its token. In a pod it does not even see the agent's files.

## Options

| option | result |
| --- | --- |
| A port below 1024. | Not built. It moves the documented address, needs another capability, and protects nothing where the host lets everyone bind such ports. |
| Keep the port taken, by systemd or a BPF hook. | Not built. Neither covers every deployment, or the time before the first start. |
| TLS, or a signed challenge. | Not built. Every job and pod would need the cluster's authority, so no present configuration would work. |
| The agent proves that it knows the token. | Not built. It knows none before it is sent one. |
| A Unix socket. | Not built. Java 8 has none, and pods would need a mount. |
| **Ask the kernel whose the listener is.** | Chosen. It needs no secret and no change to the agent, so it also works with the last release's. |

## The rule

A client trusts root, its own user, the owner of `/var/lib/shufflefair` or of the directory of the agent's socket, and `$SHUFFLEFAIR_AGENT_UID`. The first three could get its token anyway.
That covers the systemd unit, and the chart, whose agents listen in each pod as root.

It looks before it connects and again afterwards, and demands the same listener. No other user can bind the port while that exists, so the connection is that listener's.
One look would not do, since the port can change hands on either side of it. We did not ask about the accepted socket, because some kernels show one that still waits as root's.
A stranger counts as an agent that is down, so a client sits out a short visit.

Go and Python ask `sock_diag`. Java cannot, and reads the listeners at the head of `/proc/net/tcp`. From Python, the first took 0.016 ms of processor time and the second 9.8 ms, since the kernel reads on through its whole table. Those are means of 200, in an empty namespace.
The JDK's HTTP clients connect again unasked, which would skip the look. So the jars make their calls on sockets of their own, [which they keep](spark-runs-where-stock-spark-runs.md).

## What it does not cover

- Systems other than Linux, and an address that is not on loopback. Clients first let those pass, and [now refuse them](../bugs/security/wildcard-address-skips-the-port-check.md).
- In a user namespace, the agent shows as nobody, and so does every stranger. Clients there refuse it until `SHUFFLEFAIR_AGENT_UID=65534` is set, which is safe in a pod with its own network.

## Programs that call the API themselves

`curl` makes no check. Two of the options above were built later, for such callers, since neither has to serve every client.

- **The API is also on a Unix socket** in the agent's directory, and the manual shows only that. It works in every deployment, and before the first start.
- **systemd holds the port,** and passes it to each agent. That protects scripts which still call the port.

The socket takes no pool, because a pool that hangs up asks TCP how many orders are still on their way. It refuses other network namespaces. A pod may mount the agent's directory for its streams, and its root could otherwise claim the connections of the host's root.

**Cost.** A call to a held port waits for the next agent and is not refused, and it starts an agent that was stopped. The unit has not run under systemd itself.

**What is left.** Without the unit, a stranger can still take the port, and gets the tokens of a program that calls it unchecked. Nothing in user space can hold a dead process's port.

**Tests.** `TestADirectCallerReachesOnlyItsAgent` and `TestTheAPIsSocketTakesNoPoolAndNoOtherNetwork` in `internal/agent/tunnel`. `TestNoOtherUserCanTakeADeadAgentsPort` has moved to `test/members`, where it holds the port as systemd does.
