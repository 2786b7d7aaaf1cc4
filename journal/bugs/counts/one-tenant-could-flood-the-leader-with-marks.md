# One tenant could flood the leader with marks (N71)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A host with a budget of 65 marks told 3,000 in every heartbeat. A few dozen hosts with more flows would have overloaded the leader again, [as a wide shuffle once did](a-wide-shuffle-overloaded-the-leader.md).

**Cause.** The budget holds only for marks that a sum can stand in for. A tenant could make others at will: of flows within one host, of flows that it aborts, and of coflows older than their receiving agents. Acknowledgements had a rate, and marks had none.

**Fix.** Each tenant's marks keep to the rates that leases give for its acknowledgements, in a bucket of their own. That is a million a second in the cluster, and at most twice as many. The rest wait in order.
Meanwhile the receiver tells its sum, which keeps the count current unless its agent has restarted, and the coflow's tunnels do not count as over.

With the budget switched off, `bench control --agents 200 --coflows 0`, emulated, once each on three cores:

| marks a second | leader | p99 age of saved counts | leases expired |
| --- | --- | --- | --- |
| about 1 million (`--wide 70`) | 1.11 cores | 491 ms | 0 |
| about 2 million (`--wide 140`) | 1.58 cores | 537 ms | 0 |

**Cost.** A tenant beyond its rate has late counts where its receivers have restarted (N33). No format has changed. The rows of a tenant's coflows got [their rate](one-tenants-coflows-make-all-counts-late.md) later. This fix [caused N72](a-final-count-lacked-marks-that-waited.md).

**Test.** `TestAFloodOfMarksKeepsToItsTenantsRate` in `sched/host`.

## What was tried for N33

A restarted receiver can no longer overload the leader, but it still tells every mark. Three ways to give it a whole sum were worked out on paper, and each could make a count wrong:

- **A sum for each agent,** as tunnels have. A stream outlives its agent, so its one mark would belong to two sums, and the leader would count some bytes twice.
- **A sum that is saved on disk.** Nothing shows that a disk is current. And bytes that died with the agent come again, so the sum would grow beyond what was sent wherever their mark had been forgotten.
- **A sum of only the marks that this agent has told once.** The leader must then know exactly which those are, through lost reports, folded marks and failovers. That can be made sound, but changes reports, checkpoints and the planner.
