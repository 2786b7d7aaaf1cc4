# Idle connections doze

2027-01-10. Status: current.

## The problem

Beside 7,000 claimed and silent connections, a port of 10 Gbps carried only 8.3 to 8.5. Another tenant's 10 MB took 24 to 40 ms at p99, against 9 without them.
A profile gave 34% of the agents' time to the sweep's visits, five a second for each connection. Another 23% went to the core's review, which looks at both flows of each, ten times a second. A review held up both ports for about 12 ms.

The figures are from `bench link --transports in-place --capacity 10Gbps --idle 7000`, on five shared cores. The benchmark allows no more than 7,000 under this machine's limit on open files, so 10,000 were not run.

## The roofline

A connection with no packet needs one look a second, for what its program or its host may do unseen: a new route, a removed peer, another owner. That is one system call of about 5 µs, so 10,000 cost 0.05 cores at least. It need hold up no grant for long.

## Options

| | Gbps | each agent's cores | 10 MB, p99 in ms |
| --- | --- | --- | --- |
| no idle connections | 9.98 | 0.33; 0.19 | 8.8 |
| 7,000, before, two runs | 8.28; 8.47 | 0.5 | 40; 24 |
| **connections and flows doze after an idle second** | 9.50 | 0.38; 0.35 | 14 |

A dozing connection is visited once a second, and a dozing flow in every tenth review. Both are spread evenly. A packet wakes the connection, and any change wakes the flow. The two halves were not timed by themselves.

| not built | why not |
| --- | --- |
| Longer rests for connections that have been idle for minutes. | An obstacle or a removed host would be noticed seconds late. |
| Take idle flows away from the gate. | A review still passes over each, and that is the rest of the loss. But the gate's lists are by coflow, and joining again would change a flow's turn. This is the next step. |
