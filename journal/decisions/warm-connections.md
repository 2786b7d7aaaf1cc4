# Spark's connections outlive their stages

2027-01-05. Everything here is real Spark on one machine of 32 cores, which other work kept at a load of 20 to 110.

Status: current

## The problem

The plugin opened one connection for each stage and server, and kept it while the stage had tasks. Four complaints had that one cause.

- **Deadlock.** Tasks that waited for a tunnel held others that were idle. With a limit of 3 sockets a host, four queries on four executors had not ended after 4 minutes.
- **Cost.** Each stage connected and authenticated again: a tiny query on 16 executors went from 186 to 333 ms (earlier experiments).
- **Growth.** Each connection cost its agent a request, a port and a socket, and the executor a thread while it opened.
- **No way to go on** without a coordinator, since a connection could not exist outside a coflow.

Looking for the deadlock's relatives found a second. With one active coflow allowed, a stage that has lost its cores keeps its place, while the tasks on those cores wait for it.

## Options

| option | why not, or why |
| --- | --- |
| raise the limit | the deadlock moves, and stays |
| close idle connections | it ends the deadlock, and makes the cost worse |
| let the agent guess which are idle | it cannot tell idle from thinking |
| frame the connection, with "next coflow" in the stream | exact, and no second channel. But Spark's TLS shakes hands before any hook that we can reach |
| **a pool: orders on one side channel, and a connection that travels in one pair of flows after another** | chosen |

The plugin does not wait for a move to take effect. A parked connection carries nothing until it is moved. One that is not parked may put a request into the old coflow,
but blocks come two round trips later. The coordinators' count stays within 0.05% of Spark's.

No limit can deadlock, because whoever is refused parks all that is idle at once, everyone else does within 3 s, and the agent takes parked connections away at the limit.
Ports, outgoing and incoming connections have separate quotas, or two full hosts could each hold what the other needs. Our first draft also counted pools against a quota,
which would have locked the third executor out for good. A stage that no executor has used for 5 s is sealed, which frees its place, and makes Spark's lossy listener queue harmless.

## A host that is gone, or only its agent?

The driver does not know whether a shuffle service lives, so fetches waited 10 minutes. Shortening that would throw away good map output whenever an agent is upgraded slowly.
The plugin now connects to the server's own port and sends nothing. If that fails, stock Spark would have failed too, and it gets its usual retries.
The sort that had not ended after 4 minutes takes 12 to 23 s. Our first two tests of this passed on the old plugin: the master started a spare executor, whose free core found the loss.

A drain now spares pools. The other choice, to fail the fetch, throws away blocks that no other host has, and its executors would go on making more.

## No coordinator

| option | why not, or why |
| --- | --- |
| keep a spare coflow registered | it takes a place under the limit, never completes, and expires in a long outage |
| go direct | that is the burst which the floor exists to prevent |
| **a standing ticket for each tenant, which no log knows** | chosen. It starts in the lowest queue, so it is no way around admission |

With all coordinators killed, three queries took 1.54, 0.77 and 0.76 s, against 1.01, 0.62 and 0.51 just before. With `direct` and an agent killed, they took 0.41 to 0.47 s.

In place, an idle connection is claimed with the standing ticket and never released. So the kernel still holds it when an agent dies, and a new stage can use it at the floor.
That floor is low: a query of 10 MB took 12 s on ports of 50 Mbps. A claim that fails takes the earlier one along, so the agent does not try one while it knows the far agent to be down.
Our first version went by a dial that had failed up to 2 s before, and refused claims after a restart. It now dials once more.

## Measured

One executor that fetches a block from each of 2,000 servers at once, with encryption, through tunnels to 50 emulated hosts: 5.0 s for the first stage, then 1.4 and 0.7 s,
on 2,000 connections in all and at most 102 threads. We could not start 2,000 agents on one machine: the links that they keep warm used up its files.

`bench spark --idle --secured --unshaped`, p50 in ms, stock / scheduled, one round each. The cores were the bottleneck in all of them.

| | tiny query | three joins | sort |
| --- | --- | --- | --- |
| tunnels, 8 executors, load 60 | 269 / 294 | 853 / 824 | 1,511 / 1,553 |
| in place, 16 executors, load 20 to 65 | 315 / 384 | 1,100 / 1,132 | 1,759 / 2,196 |

The aim was 5%, and these do not show it. An attempt on a quiet machine gave no figure, as we had set its time limit too short.

**What did not help.** A tunnel copied each byte once more than it had to, which was 13% of the sending agent's profile. Reading straight into shared memory gave
20.9 to 21.6 Gbps against 21.1 to 21.3, on the same 4.4 and 3.9 cores (a quiet machine, the earlier gates, 8 connections, six runs each). We took it out again. The aim of 23 Gbps is missed.

## Not explained

- In two runs in place on the earlier gates, with 12 and 16 executors, the last sort's coflow stayed active after its job had ended. In the one that we looked into, the leader saw
  one flow open each way on one host, and none on any other. It did not happen in one run on the present gates.
- `TestFaultsMidShuffle` once failed on two cores because its job ended before it had seen a shuffle. Over 30 runs on two cores did not repeat that, and the job always had
  6 s or more to go when it was seen. The test sees a shuffle only in a durable checkpoint, so a disk that stalls for that long would explain it, as would a job that ran on one executor.
  The test is unchanged, except that its failure now shows which it was.
