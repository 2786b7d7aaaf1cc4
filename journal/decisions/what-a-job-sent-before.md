# What a job sent before

2027-01-08

Status: current

Most shuffles recur, and [bytes that wait](bytes-that-wait.md) show only the next few megabytes of each flow. So a large
coflow still falls through the middle queues, in front of smaller ones. Its job's earlier runs could tell us sooner. But a history
is a guess. In the fluid model, unbounded trust in a wrong one gave small coflows a p99 slowdown of 250.

Cells are **small p99 slowdown / mean CCT in ms**, simulated on 32 hosts. Histories are synthetic, with 20% noise unless stated.

## What we built

A registration may name its job. The registry keeps the bytes of each job's last five whole runs, and after three it expects the
smallest. That needs no test of whether a job is regular. The leader divides the guess by half the coflow's ports, which is the least
that its busiest port would carry. The score rises towards that, to at most four times what it is by itself, **and only once the
coflow has left the top queues**.

## How far to trust it

Tuned on the first 12 s of seed 1. In `switched`, each job has the history of another.

| history acts from queue | by at most | `crowded`, true | `crowded`, switched | `habits`, true |
| --- | --- | --- | --- | --- |
| never | | 4.87/318 | 4.87/318 | 17.1/299 |
| 0 | two queues | 4.56/292 | 16.2/320 | 16.6/293 |
| 0 | one | 4.78/300 | 7.42/320 | 17.6/295 |
| 3 | two | 4.74/293 | 13.4/323 | 16.7/292 |
| 4 | two | 4.70/295 | 8.26/320 | 17.0/293 |
| 4 | one | 4.66/301 | 6.81/320 | 17.5/294 |
| **5** | **two** | **4.80/304** | **5.30/321** | 19.5/299 |
| 5 | one | 4.74/306 | 5.04/317 | 19.5/299 |
| 5 | three | 4.80/304 | 5.30/321 | 19.5/299 |
| 6 | two | 5.07/314 | 4.48/316 | 17.1/299 |

We had expected the bound on the number of queues to be what protects small coflows. One queue still cost their tail 52%, and our limit was
40%. Where the guess starts matters more. Queue 5 gives up half of the best gain, and costs the tail 9%.

## On seeds that we did not tune to

| history | `crowded` 2 | `crowded` 3 | `habits` 2 | `peak` 2, 60 hosts |
| --- | --- | --- | --- | --- |
| none | 5.95/471 | 5.20/482 | 35.5/428 | 2.78/763 |
| true | 5.30/443 | 5.11/450 | 35.7/426 | 2.72/727 |
| 50% noise | 5.36/456 | 5.33/468 | | |
| growing by a quarter each run | 5.46/464 | 5.12/486 | | |
| shrinking by a fifth each run | 5.17/437 | 5.16/446 | | |
| switched | 5.46/472 | 5.64/481 | 34.8/429 | 2.71/766 |
| largest and smallest swapped | 5.95/471 | 5.20/482 | 34.8/429 | 2.78/763 |

A true history gains 5 to 7% of the mean. It gains nothing on `habits`, whose flows are already wholly in sight. A wrong one costs at
most 1% of the mean and 9% of the tail. The swapped history mostly changes nothing at all: large coflows get too low a guess, and small ones
never reach queue 5.

Naming a job never helps that job's own coflow. It helps the mean, and a tenant's other coflows with it. We did not measure a cluster in which
only some tenants name their jobs.

## Where it lives

| option | why not |
| --- | --- |
| in the ticket | Homes sign most tickets, and would each need every job's history. A coflow in queue 5 lasts long enough for a lease. |
| in the leader's memory | Jobs recur daily, and every failover would cost three days. |
| **in the registry** | Every member already applies each ending, so this needs no further entry in the log. |

Gates and messages know nothing of it: the leader just names a lower queue. Without a leader there is no guess. Jobs are kept by a hash
of their names, 10,000 to a tenant, and the one that ran longest ago goes first. A run that failed, or that continues another, is not
counted. `PutJobs` exists so that `bench run` can load a workload's history, and an operator can drop one.

Spark's plugin names a job by the application and the stage's number. That is right for a batch application that runs again. On a shared server it
is noise, which the smallest of five mostly ignores. We did not build the passing of block sizes from connectors.
