# A dead agent is no worse than an expired lease

2027-01-10

Status: current. It supersedes the floor of [granting in the kernel](in-band.md) and of [grants that expire](grants-count-until-they-expire.md).

Figures are emulated, on ports of 80 or 100 Mbps and shared cores, unless they are called simulated. Each is one run.

## The problem

A trial stopped one agent. A fetch from its host fell to 6% of the link, or to 1% beside idle connections. Neither the off switch nor `in-place remove` lifted that.
A host whose lease has expired gets 20% for a flow and 50% in all. So the promise allowed three to fifty times what the kernel paid.

The kernel paid so little for two reasons. It has no timer, and is paced by TCP's probes every 200 ms, so a rate had to be a third of what a window may hold.
And each peer kept three times that rate free on its own port, used or not.

## The rule

- **A tally, and not a bucket, bounds each window.** A lane has 16 ticks and a port 64. So a lane may have a whole window's bytes at once when packets are rare, and goes evenly when they are frequent.
- **Only hungry lanes divide the port.** A lane is hungry in a period in which it got less than it wanted.
- **A living peer is the clock.** It has a packet pass every 10 ms on each connection that has moved lately.
- **That peer pays from funds,** for which its gate keeps room, and is charged afterwards. Funds are 1.5 times the last round's payments, and 1 ms of the port.
- **A sender asks only when its own share is nearly due.** Credit then seldom lies unused.
- **Caps and uplinks bound the whole floor,** since the kernel knows neither tenants nor racks. It is at most the lowest cap of a tenant with flows there, and half of a declared uplink. An estimate of an undeclared one counts too, down to an eighth of the port: without it, a paused agent's floor kept its neighbour's coflows still for 1.06 s (simulated).
- **One payer.** A gate without a lease grants nothing to a lane until a window after its kernel's last payment (RY3). The simulated case of U31, which one seed in eight had shown, then passed 100.

The roofline is the promise: 20% and 50%.

| part of the port | before | now |
| --- | --- | --- |
| one flow beside 49 idle connections, either agent dead | 0.13% | 19.0 to 19.7% |
| five flows | under 1% | 47 to 49% |
| 300 busy connections | 6.4% | 46% |
| one flow that no living agent knows | 6.7% | 10.7% |
| a peer's port that is lost while the connections idle | 20% | 1% |

The fourth row is a miss. If both agents are dead, or the client's is and the connection is new, only TCP's probes pass. A window's bytes every 200 ms are half the rate.
A BPF timer cannot send a packet, and a delaying qdisc would change the host's network.
[The kernel's clock](a-late-agents-kernel.md) has since mended that, outside pods (KN1). While the agent is absent, each tick of 3 ms pumps the next six hungry lanes. A new download, a new upload, and a flow whose agents are both dead each got 19.6% to 19.7%.
KN1's test for pods now stops both agents. It [lost its case](a-server-guards-its-port.md#what-it-costs-and-what-is-left) with only the client's agent dead, which no test covers.
The clock cannot reach another namespace, so a pod's connection still gets half.

## What went wrong on the way

| guess | what happened |
| --- | --- |
| Savings are harmless, since the tally bounds them. | A lane that began with a burst stayed in bursts, and two such limits in series lose. A lane that meets a full window now loses its savings. |
| 16 ticks are enough for a port. | They remember 107 ms. Five flows got 44 to 47%, and 48.7% with 64. |
| The floor's bytes can be counted as arrived when they are paid. | Flows towards a dead peer live on, and counted them again: 44% for 48%. Skipping those instead let late bytes take a port to 139% (simulated). Now a lane's flow counts arrivals, and the agent does so for lanes without one. |
| The gate need keep only the room that it has. | A full port then gave the floor 22% for 50% (simulated). It keeps what is wanted. |
| Funds for 15 ms cover a round. | With 300 connections a round took 15 ms, and funds stopped growing: 44 to 85% of the floor. They now follow rounds, and not time. |
| A lane can wait for 5 ms of its share. | That was more than the first funds, so it never started. Funds are paid out by the segment. |
| A port can keep room for every open window. | 45 idle connections without signals then took a tenth of the floor. It keeps at most a tenth of the port for those, so a larger crowd that starts at once can exceed it for a moment. |
| Asks can be free, as before. | Credit waited for its sender's turn, and filled half of the receiver's window. |

## What a cap misses (OU5)

An outside check saw a tenant with a cap of 12% send 23.7% of a port while one peer's agent was down. By reading, the floor's bytes are charged to the port, and not to the cap.
The agent knows each such connection's tenant, and could charge it what has moved. [That has since been built](caps-at-the-floor.md), and a cap no longer bounds the whole floor.

## The off switch

The dead host's kernel cannot hear the leader, but hears its peers' signals. A peer with a lease sets one of two flags, from the mode that the directory gives that host.
A second reader found that the flags outlived the peer's own agent, and could then undo a later change for ever. They now end with its heartbeat.
The kernel applies the last flag to all its connections, new ones too. Signals bear a key that only the two agents know.
It cannot reach a host that had no scheduled connection when its agent died, or whose last one has closed. A flag in the SYN-ACK could, at the cost of an option in every handshake of a cluster that observes.

## After `in-place remove`

A peer must tell a host that has left from one whose agent is dead.

| option | verdict |
| --- | --- |
| The command tells the leader. | It needs a leader, and misses a host that reboots without its agent. |
| Signals go unanswered. | A path that removes the option looks the same, and a new connection has no key. |
| A knock at the probe port | Chosen. The programs drop the reset with which a closed port answers, so only a host with neither refuses. |

Both the agent's address and a connection's must refuse, since the first may be on an interface without the programs.
A firewall that rejects the probe port makes a dead agent's host look removed. Its connections whose signals pass stay at the floor even then.

## Checks

In the trial, the fetch on two connections had 36 of 100 Mbps with the agent stopped, and 99 after the off switch or the removal.
The tests are in `floor_test.go` of package `inplace`. The simulator's audit checks each grant of the floor.

Four seeds of `torture --scale 250 --transports in-place` had broken `floor` or `port_capacity` under the old floor. No fresh batch was run.

| seed | now |
| --- | --- |
| 1586005, 7610131 | They pass. |
| 610108 | It is worse. A paused agent's kernel pays by a capacity that has since been lowered (G35), which now breaks `port_capacity` too, at 2.07. |
| 1610117 | With a slice of 1% and thousands of coflows, senders release 1.15 of a port once. That was not traced. It was 1.58, with stalls of 2 s, before unused credit came off the floor and a new flow returned the floor's asks. |

The last two have since been [traced and mended](../bugs/in-place/the-floors-credit-came-all-at-once.md).

With no agent at either end, 1,000 waiting connections sent 52% of a port in the busiest 100 ms. The link carried 57 to 70% with their signals and repeats, which take no grant.
