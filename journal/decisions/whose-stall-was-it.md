# Whose stall was it?

2027-01-04

Status: current

The promises excuse a stall of the machine or the path, if a probe that shares no code with the scheduler has seen it. Our only probe
slept in the load generator. So when [a link between real machines paused for a second](../measurements/real-machines.md#faults), the audit blamed the
scheduler and we could not say whether it was right. And 1,000 hosts on one machine broke `progress` when the honest verdict was void.

Every excuse is also a place to hide a bug. So the rule for both new probes was to excuse only what was seen, and to lose a little at each edge.

## Paths

**All pairs, all the time** is the plain way. To see 100 ms it needs a ping every 25 ms, which is 40,000 a second from each of 1,000 hosts,
and a packet costs our real hosts about 50 µs. We did not try it.

**The kernel's counters** on the agents' own connections are free. But they are silent when the scheduler sends nothing, which is the very
case to tell apart, and they would make the scheduler its own witness.

**The peers of still flows** sounds cheap and is not. The promise is for coflows, and a sender rescues one flow of each, so most flows of a
large coflow stand still for seconds in a healthy run.

What made it cheap is that a coflow is excused only while *all* its flows are. While any one of its paths answers, there is nothing to excuse. So
a receiver whose coflow has been still for 250 ms pings one of its senders, drawn at random, ten times a second. Only when that one stays
silent does it ask the rest. A host with no still coflow sends nothing.

One lost datagram must not be a stall, so four in a row are needed, over more than 100 ms, and any echo ends the row. With 2% loss each
way, which is the worst that we inject between hosts, the six pings that 100 ms takes are all lost once in 250 million. Nor must a long path
be one: the quickest echo ever heard on that path is taken off. Pings share the tickets' socket, so a firewall that would make every path
look stalled stops the run from starting.

We tried it on four hosts in a network namespace, by dropping packets to and from one of them in mid-run:

| dropped | for | excused | `progress` |
| --- | --- | --- | --- |
| everything | 1.2 s | 0.85 s | held, at 0.41 s |
| only TCP, so the probe saw a healthy path | 1.2 s | nothing | **broken**, at 1.26 s |
| everything | 3 s | 2.64 s | void: 8.4% of the backlog |

About 0.35 s of each pause goes unexcused, and so does whatever TCP takes to recover afterwards. We could have stretched each stall back to the
flow's last byte, but nobody saw that. The probe also cannot tell a stalled path from a far host too busy to echo. Both are excused by the promise, and both count towards void.

## A process that many hosts share

A sleeper in each process of agents is the obvious witness. But Go runs a goroutine whose timer
has fired ahead of all others, so it says nothing of a line of work that is a second long: behind 50 busy goroutines on one thread, it saw no stall at all.
The kernel's `schedstat` would have the same blind spot, since the process is running all the while.

So in a shared process the witness yields after each nap, which puts it at the back of that line. An agent that idles or is deadlocked is not in the line,
and earns no excuse. An agent that wastes processor time would earn one, and on its own machine nobody would excuse that. Nor is a witness
in the same process blind to the scheduler: a thread that blocks for 1.2 s in a raw system call, with no other to run on, shows as a stall of 1.2 s.
So a lone agent has no witness, and the strictest run is one with a process for each host.

Stalls were first summed only over coflows, each excused while all its flows are. A wide coflow spans many processes and is hardly ever excused
as a whole, though `tenant_share` excuses each of its flows. One run had 1.1% of its coflows' time in stalls and 4.0% of its flows'. A run is now void if
either passes 5%.
