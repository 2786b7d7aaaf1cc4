# The kernel pays a minimum

2027-01-09

Status: superseded by [Progress needs no agent](progress-needs-no-agent.md)

Figures are emulated, on ports of 80 Mbps and shared cores. Each is one run.

## The problem

A starved coflow in place moved only when both agents had run, several times each. A review of the design added those waits up to 720 ms.

## The rule

A sender's agent marks one lane of each backlogged coflow: the one that moved last. About 300 ms later, that lane's TCP probes its shut window.
The sender's kernel then asks for a segment with a flag in its signal, and both kernels grant it out of turn. The programs of 0.3.0 ignore the flag.

The segment comes out of the room that the agents have lent, so `port_capacity` needs no new argument. All minimums together get 2% of a port, which serves 40 coflows at 80 Mbps.
The agents' probes remain for further ones, for hosts without a lease, for connections without signals, and for streams. After 100 ms without an agent, the floor takes over.

| 20 coflows on one port | the median's longest gap, ms | the worst |
| --- | --- | --- |
| probes only | 405 | 409 |
| with the minimum | 344 | 400 |
| probes only; both agents stopped for 70 ms at a time, with 3 ms between | 492 | 570 |
| with the minimum, likewise | 409 | 487 |

So the gain is smaller than the review had suggested, since the probes seldom met their worst case.

## Options that were not built

| | |
| --- | --- |
| Let TCP's probe carry a unit with no grant. | A receiver would have to keep room for all its senders' timers at once. |
| Keep the window open by a unit, for a probe every 200 ms. | Each held segment shrinks the congestion window. So a minimum that finds no room is left to the agents. |
| Refuse claims by the number of coflows that have one, busy or not. | It would refuse idle pools, which cost nothing. Hosts refuse [by those that wait](../bugs/in-place/a-port-took-more-coflows-than-it-could-move.md). |
| Queue coflows at admission. | A registration does not say which ports it will use. |

## Cost

A wide coflow that moves elsewhere still gets its minimum on each port where it waits. Better coflows can lose 2% to that.
