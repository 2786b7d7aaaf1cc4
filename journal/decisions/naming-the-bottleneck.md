# Naming an uplink that does not look full

2027-01-08

Status: current

## The problem

`explain`, the metrics and the dashboard compared an uplink's load with its declared capacity. [A reader](../measurements/a-reader-of-pods-and-racks.md) halved an uplink and did not say so.
It then looked half idle, and `explain` blamed a host's port. It did the same where no rack was declared.

## Options

Only the last was built.

| evidence | for | against |
| --- | --- | --- |
| flows wait, and no port is full | needs no new report | Slow hosts look the same, and it names no place. |
| an uplink carries less than it once did | likewise | So does one with less to carry. |
| each host's count of yielding flows | one number | Most undeclared paths [never yield](undeclared-racks.md), and it does not say to whom. |
| **each receiver's delays, by sender** | Agents measure them anyway, and pairs of hosts locate the queue. | Up to eight more rows in one report a second. |

## What was decided

A receiver reports the median delay from its four slowest and four quickest senders, of those for which a flow has waited for 500 ms. A host with no rack and no late sender reports none. Nothing is scheduled by them.

The leader takes off what a full port explains. It then blames the rack's port whose congested paths outnumber its clear ones by most, and repeats that for the paths that are left.
What no uplink explains is shown as a path between two hosts.

## What failed

These are emulated, in place, with six hosts in three racks on two cores. One uplink was cut to under half.

| what we saw | the change |
| --- | --- |
| With another program on those cores, up to 26 of 30 paths were named, also within racks. | A host leaves out a delay that its own late timers could explain. With the cores nearly full from the agents alone, 7 of 9 answers in declared racks then blamed the hosts. The other two named an uplink, once although it was whole. |
| After some seconds a lone giant had fallen to a queue that yields at 0.6 ms. Its uplink was then no longer named. | A flow whose pace has fallen by a quarter counts as congested, whatever its delay. The uplink was named in 6 of 6 answers, for 4 of 6. |
| Where each rack sends to the next, both neighbours of the slow rack were blamed with it. | A lost link slows both directions, so a tie goes to the rack with more congested paths either way. |
| [A halved uplink looked clear](../measurements/a-reader-of-services-and-uplinks.md#uplinks) while the far hosts' ports were full. That was on seven cores. | If the full end has a clear path to another rack, a slow one counts against the uplink at its other end. |

## Behind full uplinks (G85)

If all other racks' uplinks are full, every path through a halved one passes a full one too. Yielding keeps all those paths at much the same delay, and half the load could be half the demand. So nothing shows the lost link, and it was listed as clear.

An uplink is now **unknown** if another port has the blame, and its slow paths outnumber its quick ones by over two to one. `explain` names the busiest such uplink beside the full one. No alert fires, since any uplink beyond a full one looks so.

## Limits

If two racks talk only to each other, nothing tells their uplinks apart, and both are named. Traffic that no agent schedules congests an uplink just as a lost link does.
A verdict comes one to three seconds after its cause.
