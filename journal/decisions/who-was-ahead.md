# Who was really ahead

2027-01-10

Status: current

## The problem

A record of an ended coflow is to say by which tenant it was delayed. The leader knew only for how long its receivers had a backlog. A trial had also seen the dashboard blame a coflow of 1 kB, while others filled the port.

## Options

| option | outcome |
| --- | --- |
| The leader samples who is ahead, as `explain` does. | Not built. It hears of a small coflow once or never, and it would cost a look at every port's neighbours each second. |
| Each port counts all other bytes that pass while the coflow has a backlog. | Built, and wrong: see the table below. A coflow that is held at its sender leaves its receiver idle, and whoever fills that gets as much blame as the culprit. |
| Count only those of a better rank. | Not built. The slice and minimums pass a better rank, and do delay it. It also needs a total for each rank. |
| Count the grants that a port makes while it holds the coflow. | Built. No nearer to the truth, and an observing port makes none. |
| **Count the bytes that pass while the port holds the coflow.** | Chosen. |

An ingress port holds a flow while its ask is not granted. An egress port holds one while it has credit that it may not use, or has not had its turn to ask. A cap and a congested path are no holds, since the tenant that takes the room is not their cause.

## Against the truth

`TestHostsBlameTheTenantThatWasReallyAhead` simulates a query of 400 ms, with and without a tenant whose small coflows take two thirds of one of its ports. The difference is the true delay. A third tenant's giant takes the room on its other port.
Each cell has the milliseconds for the culprit, and then for the bystander.

| held at | true delay | all bytes during a backlog | grants during a hold | bytes during a hold |
| --- | --- | --- | --- | --- |
| its receiver, in place | 906 | 883, 912 | 636, 2 | 707, 2 |
| its receiver, streams | 1,076 | 984, 1,068 | 656, 190 | 684, 190 |
| its sender, in place | 833 | 838, 780 | 704, 40 | 689, 99 |
| its sender, streams | 783 | 808, 748 | 657, 0 | 657, 60 |

We expected 80% or more, and got 64 to 84%. The test asks for half. A flow that gets its credit late often finds its sender busy with another's frame, and the culprit's bytes that pass meanwhile are not counted. We guessed that the bystander's 190 ms came from flows whose asks had timed out, but leaving those out changed nothing.
What is not traced is shown as that, and never spread over the tenants.

## What it costs

A port keeps one total for each tenant, and a coflow copies them when a hold begins. With 40 tenants, a hold and a frame together take 119 ns (`BenchmarkAFrameAndAHold`), however many coflows wait.
The waits go with the coflow's last row, in a report that is due anyway, and only if they come to a millisecond on that port. So no message is added. A full report repeats them for the 5 s that a host remembers an ended coflow, since the leader may have died before it made the record.
