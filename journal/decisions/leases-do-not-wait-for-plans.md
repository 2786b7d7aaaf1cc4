# Leases do not wait for plans

2027-01-08

Status: current

With 20,000 agents and all of `peak`'s arrivals, the planner fell seconds behind in the burst, and 20,875 to 38,072 leases expired in each of three emulated runs at `974da5bf`.
The floor then slows every coflow, so more stay open, and the overload deepens.

The planner already renewed the leases of hosts whose reports waited in its backlog. That had three holes:

- A renewal was an ordinary lease, with the host's next sequence number. So it needed the planner's lock and its next plan.
- A full backlog leaves reports in their sockets, where they renewed nothing.
- It built a whole lease, and had to invent state for a host whose first report it had not read. That caused [A131](../bugs/endings/a-renewed-lease-hid-a-reboot.md).

| option | why not |
| --- | --- |
| Drop reports when the backlog is full | Each gap costs a full report, which is more work than was saved. |
| Let a host send only empty heartbeats until it is answered | A report without rows says that nothing has changed, and can complete a coflow. It needs a second kind of report, in every agent. |
| Longer leases | The floor would come later after a real outage. |
| **A renewal that is no lease** | |

A renewal has no sequence number and no terms. It only lets the present terms count from a later time on the agent's clock. The sockets' readers note each report's time in a table, and the planner notes its leases there.
A goroutine of its own goes through the table every 25 ms, and renews each lease that is a third through its life although its host has reported since. A planner that keeps up leaves it nothing to do.

- **While reports are left in sockets,** it renews without them. The agent's clock has advanced by at least 63/64 of what the leader's has since the last report came. The agent ignores a time that is in its future, so a wrong guess cannot lengthen a lease.
- **A renewal never lifts a host off the floor,** whose terms may be old. The next lease does, and counts from the renewal however late it is.
- **A planner that has told a host nothing for 15 leases' lives has hung.** Renewals then stop, and the floor applies the operator's settings.

## What went wrong

The first large run collapsed: 40% of a follower's time went to handshakes. The agent's decoder refused a lease without settings, so each renewal broke its connection. The cores' tests skip the codec.
`TestLeasesAreRenewedWhileThePlannerAndTheLogStandStill` uses real agents, and fails on that.

The simulator's planner is never behind, so it sends no renewals.
