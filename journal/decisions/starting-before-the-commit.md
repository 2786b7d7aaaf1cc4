# Starting before the commit

2027-01-05

Status: superseded by [The job's own agent admits its coflows](homes.md)

A lone 10 MB takes 3.2 ms on its port. In the simulator it took 8.0 ms at a round trip of 0.2 ms, and 15.7 at 2 ms. The rest is two commits of 2 ms, and eight one-way trips: the registration and its answer,
the ticket's way to the task, the opening and its credit, the data, the report, and the last answer.

## Options

- **Answer `Wait` before the ending commits.** A leader that then died with the agents would take the evidence along, and complete would revert.
- **Keep registered coflows in stock in the client.** It needs no change of the server, but it only starts the clock earlier. And 40 tenants on 2,000 hosts would hold 80,000 idle coflows.
- **Let the job make its own ticket from a standing right.** That saves a round trip more. But nobody has checked admission then, so receivers must hold bytes back until they hear of the commit, which takes a message to each.
  The job would also have to choose the ID, which is the coflow's age in every queue.
- **Let the leader answer at once, and have receivers hold bytes back.** It needs those messages too, and after a failover the job must repeat its flows under a new ID.
- **Let the leader answer at once, and bind its successors.** If a promised coflow is always admitted in the end, there is nothing to hold back, and agents need not know of it at all.

We took the last. A leader promises only when there is room even after all that it has proposed, and only the 64 IDs above the last that it has applied. A new leader first reserves those 64, and gives one to whoever shows its signed ticket.
The seal follows the registration into the log without waiting for it, or its own commit would end after the last byte. The planner keeps the reports that overtake an admission.

## What we had wrong

- We meant to work the ID out from the order of proposals. But two handlers can submit in either order, and a proposal can be lost. So each registration now carries all the IDs that are promised and not yet applied.
- A proposal that fails because the leadership is lost may still commit, and take the next free ID. The deposed leader must go on counting it, or it could promise that ID to another tenant.

`TestEveryPromiseIsKeptAndNoIDIsGivenTwice` reorders and loses proposals, and lets deposed leaders go on promising.

## Numbers

Both columns have the gates and the credit exchange as they were before this change. Pairs are small p99 slowdown / mean CCT in ms, from one run of seed 1.

| | before | after | target |
| --- | --- | --- | --- |
| simulated, a lone 10 MB at a round trip of 0.2 ms: slowdown | 2.50 | 1.88 | 1.9 |
| the same at 2 ms | 4.91 | 4.28 | 3.5 |
| simulated `peak`, 400 hosts | 3.11 / 645 | 2.54 / 643 | 2.5 |
| simulated `peak`, 2,000 hosts | 3.07 / 649 | 2.54 / 649 | 2.5 |
| emulated `peak`, 100 hosts, scale 250, three runs in turn: small p99 | 16.4, 3.33, 5.26 | 3.54, 3.17, 3.31 | 2.7 |
| the same: small p50 | 1.97, 1.36, 1.45 | 1.30, 1.27, 1.27 | |

Only the first target is met. The machine was short of processor time in the first and third emulated runs before the change, so the fair comparison is with the second: **the median gained 0.09, and p99 nothing that we can show.**
A commit on that one machine is far shorter than the simulator's 2 ms. At a round trip of 2 ms, the opening and its credit are 0.63 of what is left.

## What it costs

A provisional registration is two calls instead of one. IDs skip 64 at each change of leader, and a failover can admit as many coflows beyond the limits. A receiving application can have bytes of a coflow that is not yet durable,
and in [two rare cases](../../docs/api.md#starting-before-the-commit) never will be. So a job has to ask for it. `sim`, `bench run` and `bench link` do, under every policy; tunnels, the commands and the Spark plugin do not.
