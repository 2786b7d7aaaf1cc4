# Making the scheduler and the agent readable, and what the reading found

2027-01-05

Status: current

## The problem

A review found that `gate`, `host` and `agent` used words of their own, and kept a flow's state in rows of booleans. A newcomer could not
tell from them who gets the next byte, what happens when a lease expires, or where a new policy goes.

## What was chosen

- **One table of policies.** Eight functions of `policy` and two of `gate` each tested which policy was in force. Now a policy is one entry in
  `policy.definitions`, which names its rank function. An interface with a type for each policy was the other option. But the baselines differ in a few flags
  and a handful of lines, which a table shows side by side.
- **Phases.** An outbound flow's `linked`, `resumed` and `reopenAt != 0` became one phase of four. An inbound flow's `opened`, `linked` and `expected` became another,
  and its `reader` joined the reader's state. Those two stay apart, because sender and reader may come in either order.
- **`health` is a package.** The RTT estimator and the failure detector need only messages and the time. Reports stayed in `host`: they read most
  fields of a coflow, which a package boundary would only have exported.

The rework of the cores was checked against the golden figures, and against its parent commit on `sim --json` of one workload under all
five policies, two runs with faults, and four seeds of `torture`. The simulated results were identical.

## What the reading found

Each bug has a test that failed before it was mended.

| bug | how it came about |
| --- | --- |
| `settings --policy aalo` could crash agents. | A gate kept queue numbers from the default policy, which has 15 queues to Aalo's 10: in a coflow that was between flows, and in a tenant over its allowance. Both were used as indexes. |
| A listener accepted a flow twice after a broken link. | The sender opens its flow again, and each opening was offered. The agent refuses the second reader. |
| A flow that was accepted while the agent was down could fail. | Its reader told the new agent that it answered an offer, which that agent had not made yet. |

The last mending leaves a gap. An `Accept` that takes an old offer at the very moment at which the client reconnects can still return a reader that fails.
The flow itself is offered again, and loses nothing.
