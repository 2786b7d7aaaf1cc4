# Connections in place, in the simulator

2027-01-08

Status: current

All figures are simulated, by `shufflefair torture --transports in-place --scale 250`, unless they say otherwise.

## The problem

[Granting in the kernel](../decisions/in-band.md) had passed its tests on real sockets. Once the simulator had a model of it, 18 of about 41 fresh seeds broke a promise:
`port_capacity` at 105 to 107%, `floor`, and `progress` by up to 2.6 s. Nearly all causes were rules of the product, and so were mended in the core and in BPF alike.

## The model

`kernel.go` and `signals.go` follow the C, function by function, and the real core runs above them. Under chaos, one pair of hosts in eight gets no signals, one other connection in eight loses 5% of them, and the rest 0.1%.
The audit is told of each grant when the model makes it, the floor's included. Bytes that arrive without credit count as granted.

It leaves out lost data, congestion windows, delayed ACKs, the second direction of a connection, a connection's later claims, and any race between an agent's step and its kernel.
`--scale` does not shrink a segment. So a run's slowest ports have 2.5 or 10 Mbps, where one segment takes 5 or 1.2 ms.

## What broke

Seeds name the run in which a cause was found. Any change gives a seed another run, so few of them replay it.

| promise | seed | cause | rule now |
| --- | --- | --- | --- |
| `port_capacity` | | An agent that came back granted a whole port on top of what the floor had just paid. | Room for the floor stays until its bytes have left the window. |
| `port_capacity` | 900000 | That room was kept only among the bytes that passed. Where much credit came back, the grants overflowed. | The floor counts as granted too. |
| `port_capacity` | 900017 | A sender keeps a segment of credit for each probe until its own port has time. A receiver kept room for 55 KB of such late credit, and gave 95. | Once that room is nearly full, a sender that holds much of it gets no more. |
| `floor`, `port_capacity` | 900014, 900018 | A sender at the floor that heard no signals paid itself, up to 200 ms at once. Only the receiver's window holds many such senders. That was open until the receiver noticed, and again as soon as its agent was back. One unanswered ping was enough. | A sender waits until 4 s have brought no answer, and pays only as far as the window. A receiver pings such a peer, and keeps its window narrow for 0.5 s after its own floor. |
| `floor` | 900012 | The bucket alone kept a port without a lease to half its capacity. That needs grants of at most a frame, and a segment can be larger. | A port that has had lanes checks its window too. |
| `floor`, `progress` | | Without a lease, the kernel's floor and the probes did not fit beside a wide slice. | Both get what the slice leaves. A coflow that has moved gives up its other probes. |
| `progress` | 900001, 900007 | A sender returned its credit and asked again, and one signal was lost. Each end then waited for the other. A probe added nothing, since the receiver had given credit for all bytes, and the next repeat was a second away. | A probe repeats such credit through the agents, in each review. An ask is news again after a return. A relayed signal gets a relayed answer. |
| `progress` | 900010 | An ask was lost, so the receiver knew of no bytes. Repeats have a budget, which hundreds of newer lanes used up in each review, though their receivers knew of them. | A lane that its receiver may not know of can overdraw that budget, by more the longer it has waited. |
| `tenant_share` | 900076 | The kernel called at most 2 ms of a connection's bytes ready. Credit takes a round trip, so a longer path was held below its share. | It adds the connection's shortest round trip. |

One fault was the model's. It took a link for up while a dial to a dead agent was on its way, which an agent does not. Two such visits in a row lifted the floor (seed 900068).

**A price.** Where a firewall removes signals, a connection now stands still for 4 s after either agent has gone, before the floor begins. To hold such a connection to its credit by the receive window at all times would avoid that.
It was not built: a sender asks only for what that window allows, so credit could never grow, and each credit would need a window update.

## What still breaks

[Probes by coflow](../decisions/probes-by-coflow.md) has since mended most of this.

Of the 80 fresh seeds from 910000, 14 failed, on `721d4c26` with [the mends for late agents](../bugs/in-place/late-sweeps-stretched-every-rest.md). None broke `port_capacity`, `exactly_once` or `service_rollback`.

| seeds | promise | cause |
| --- | --- | --- |
| 910001, 910003, 910010, 910030, 910039, 910048, 910054, 910055, 910064, 910072, 910075 | `progress`, by up to 6.4 s | Each has a port of 2.5 to 25 Mbps. Where that was examined, it had hundreds or thousands of starved coflows, each of which needs a whole segment. |
| 910062 | `floor` | With a slice of 1% on a port of 2.5 Mbps, one segment is more than the floor allows a flow in 100 ms. |
| 910034 | `complete_after_ack` | A home signed tickets without knowing of an agent's start. That was mended in `8cb3d9b1`, and [another cause](torture-before-the-release.md#what-was-mended) in `f84458e3`. |
| 910037 | `complete_after_ack` | The audit's fault. A receiver's agent froze for good, and its coflows rightly ended unverified after a minute. The audit allowed that only after ten. |

A port of 10 Mbps carries 810 segments in a second, and half that without a lease. No order gets more coflows than that through. Smaller grants would gain little, since a window counts in units of 1 KB on recent kernels, and TCP sends a part of a segment only after 200 ms.
But the slice takes its part first, and a coflow with several flows may get several probes. So the promise breaks sooner: with 960 coflows at 25 Mbps and a slice of 25%, with 570 and a slice of 40%, and with 230 at 10 Mbps just after a peer's restart.

Four of those seeds (910001, 910054, 910055 and 910062) were run again at `--scale 25`, whose ports are ten times as fast, on `534e1040`. All four passed, with stalls of at most 0.61 s.

**Tried, and not kept:** probes went before the slice whenever that was ahead of its rate. The longest stall went from 1.37 s to 0.85 (910039) and from 1.01 to 0.56 (910072), but from 1.20 to 1.83 (910054), and 910048 had not ended after a simulated hour. Why was not found.

## The outside audit

Real processes in network namespaces, with `AUDIT_IN_PLACE=1`.

| seed | cores | starved | longest standstill | verdict |
| --- | --- | --- | --- | --- |
| 820, on `721d4c26` | 7 | 2.8% | 0.67 s | **Failed**: `exactly_once` 2. Two claims were refused with `peer_unreachable` 1.7 s after their far host's reboot had ended, before any byte. That agent took 7.4 s to load its BPF programs, and 0.3 to 0.7 s at its other starts. Why is not known. |
| 821, with the mends for late agents | 7, each with a spinning process | 9.1% | 0.67 s | Passed. Above 5% starved, that is no evidence for `progress` or `tenant_share`. |
| 822, likewise | 7 | 5.0% | 0.79 s | No promise broke. **Failed**: `no_crash` 1. One of the audit's own applications got a SIGHUP, in the second in which the shell that had started the run ended. |
| 823, on `534e1040` | 7 | 7.4% | 0.91 s | Passed, again with no evidence for `progress` or `tenant_share`. |
