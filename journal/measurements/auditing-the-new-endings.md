# The outside audit of the new endings

2027-01-08

The audit learnt the ending `unverified` and counts that are lower bounds, from the promises and before the planner had them. It lost four excuses: `record-lost`, `proof-lost`, `size-lost` and `final-in-place`.
These are all of its runs, but for those that tried [signals in place](../decisions/in-band.md), which broke `progress` once and [found a short count](../bugs/in-place/a-receiver-did-not-count-its-senders-last-bytes.md).
They are real processes in network namespaces, on seven cores of a busy virtual machine. "Starved" is how long the applications waited for a core. Above 5%, a run is no evidence for `progress` or `tenant_share`.

| commit | run | starved | verdict |
| --- | --- | --- | --- |
| `6328aa4f` | seed 800, for 50 s, with only the agents' half of the new rule, and a draft of the audit | 0.9% | **Failed**, as expected: `complete_after_ack` 60, `exactly_once` 2 |
| `2723f925` | the three new stories | | **Failed**: `in-place-endings` (A) |
| `2723f925` | seed 801 | 6.3% | **Failed**: `complete_after_ack` 3 (B, and E twice), `service_rollback` 1,752 (E) |
| `8c345179` | seed 802, in place | 3.2% | **Failed**: `complete_after_ack` 5 (A twice, C three times), `service_rollback` 2 (C), as judged after E was mended |
| `b13351dd` | all 36 stories, those in place included | | Passed |
| `ea2f1331` | seed 803, in place | 7.8% | **Failed**: `progress` 823 (D) |
| `e726fda` | seed 803, in place, with that commit's own audit, as a control | 7.4% | Passed, with `record-lost` used 79 times |
| `fc68658c` | seed 804 | 2.0% | **Failed**: `complete_after_ack` 2 (B) |
| `a4c60940` | seed 805, in place | 4.5% | **Failed**: `complete_after_ack` 1 (B) |
| `716c1d15` | seed 806, in place | 5.5% | **Failed**: `complete_after_ack` 2 (B) |
| `7c4b44e1` | seed 807 | not kept | Passed |
| `04ee87f0` | seed 808, in place | not kept | **Failed**: `progress` (D) |
| `d827c47b` | seed 809 | not kept | Passed |
| `d827c47b` | seed 804, again | not kept | **Failed**: `complete_after_ack` (F) |
| `04b508e4` | seed 810, in place | not kept | **Failed**: `exactly_once` (G) |
| `74e63ca3` | seed 811 | not kept | Passed |
| `5e1aae0d` | seed 804, to check the mend of F | 4.3% | Passed |

No run showed a wrong byte, a short clean end, a false `complete` or a false exact count. Of the final counts, 44 to 63% stayed lower bounds, with about 110 faults in each run.

- **A.** A connection in place had ended well, one host rebooted, and the other called that a loss. It did not recur after `b13351dd`.
- **B.** An agent ended while the last byte lay in a program's socket. The coflow failed, and the program then read the byte. `ea2f1331` makes that a doubt at the exit, and `c005497e` at the entrance.
- **C.** A73. Two streams within one host succeeded, and 0.2 s later that host's agent and disk were lost with the leader, and then its programs. Their coflows were still active after 170 s. `fce2b6e1` saves such acknowledgements sooner.
- **D.** After two restarts, the new agent took about 3 s to get its flows going, and a coflow stood still for 4.5 s. The machine was starved, but so was the control. [A second thread](../decisions/a-second-thread.md) is the likely cure.
- **E.** Two of the audit's new checks were wrong. It wanted the first answer after the end to be exact, though counts may not delay an ending. And it did not take a cut that keeps a connection from opening for a fault of that connection's hosts.
- **F.** A [home](../decisions/homes.md) that was cut off doubted a restart that had come before the registration.
- **G.** [A booting agent](../bugs/in-place/a-booting-agent-waited-for-the-kernel.md) refused tunnels for 1.6 s.
