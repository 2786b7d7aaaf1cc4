# The dashboard misled about Spark's stages

2027-01-09

**Found by.** A trial with Spark, as a platform engineer would run it.

## Tiny stages were 350 times slowed

**Cause.** The slowdown was the time from registration to completion, over the 3.2 ms that 10 MB take. A stage mostly computes, so one of 1 kB that waited for nothing scored 350. The metric's mean for small coflows was 208.

| option | verdict |
| --- | --- |
| Leave out coflows under 10 MB | A stage of 11 MB that computes for a second would still score 300. |
| Count from the first byte to the last | Tasks run in waves, and compute in between. |
| Count only the waits, from the rows that the planner has | A coflow that ends in its seal's commit often has no row yet, so the coflows that matter most would all score 1. |
| **Count only the waits, and have each host send a last row** | **Chosen.** |

The slowdown is now one plus the wait for admission and the receivers' backlog beyond the transfer itself, over the time alone. A coflow that no host has reported has none.
The last row rides in the report that has the final count, so it adds no message. It also keeps such coflows in the record that `report` plays. Completions show a second later than before.

**Limit.** It goes by the receiver with the longest backlog, so it is too low if receivers take turns. It leaves out the time to register and to claim. The benchmarks' slowdown is the whole time, as before.

## `explain` blamed a coflow of 1 kB

**Cause.** It named every backlogged coflow of a better rank. A tiny one is ahead for a moment and takes nothing, and it also made that port pass for the bottleneck.

**Fix.** The smallest are left out as long as, together, they have had under 2 ms of the port. A threshold for each alone would have hidden a swarm.

## `list` said `tunnels` of connections in place

The seal's flag has that name, and covers both. Tables and pages now say `connections`.

**Tests.** `TestASlowdownLeavesOutTheJobsOwnTime`, `TestACoflowThatEndsBeforeItsFirstRowGetsALastOne`, and three cases of `TestWhatIsBlamed`.
