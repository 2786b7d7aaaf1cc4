# A request goes first, whatever its coflow's rank

2027-01-10

Status: current

## The problem

On `crowded`, fetches had a small p99 of 36 to 66, and pushes 9 to 12. The slowest waited 160 to 260 ms before their request reached the sender.
We had guessed at a missed wake-up, since a connection is visited every 200 ms. That was wrong.

## The trace

We logged every look at a lane, on both hosts of a [fold](real-time-only-on-crowded-cores.md). This is one connection, in ms since a small coflow was due:

| ms | event |
| --- | --- |
| -6.6 | A large coflow's fetch ends. The client writes one byte of an answer, releases the connection, and puts it into its pool. |
| -5.8 | That byte is asked for, in queue 6. The server's ingress port is full of better coflows. |
| 3.3 | The small coflow claims the connection, and writes its request of 20 bytes behind that byte. |
| 72.2 | The large coflow's turn comes, and all 21 bytes get credit. |
| 74.1 | The small coflow has its answer. |

A lane belongs to its oldest flow with bytes, so the request had the large coflow's rank. A probe ends such a wait after 300 ms at the latest.
A push never showed this, since its job waits for the answer before it gives the connection back. The simulator has no pools.

A large coflow's own requests waited too, for the ports of the direction that its blocks do not take.

## Options

| option | result |
| --- | --- |
| The job waits until its last byte has left. | Not built. No program knows that, and it would be a change to the benchmark. |
| A flow takes the rank of the best claim behind it. | Not built. Its bytes would have to count for that claim and its allowance, or a tenant could move a giant in the top queue. It does nothing for a large coflow's own requests. |
| Standing grants for every lane. | They exist, and would have carried that byte. But their pool holds about 80 lanes at 1 Gbps, and a busy host has more. |
| Short messages of coflows below the top queues go first. | The same wait remained behind a coflow in queue 4, for up to 150 ms. |
| **Any lane's backlog of up to 4 KB goes first.** | Chosen. |

Unclaimed connections had this rule already, for 64 KB. It draws on the same two buckets, so a tenant gains at most 1% of a port by it, and a lane one message of 64 KB at once.
A limit of 64 KB would be too generous here: TCP shows about 40 KB of any new flow at first.

Megabytes that a job leaves unsent on a pooled connection still hold up its next claim, as they would in plain TCP.
