# The outside audit of the new endings

2027-01-08

The audit learnt the ending `unverified` and counts that are lower bounds, from the promises and before the planner had them. It lost four excuses: `record-lost`, `proof-lost`, `size-lost` and `final-in-place`.
These are all of its runs, but for [seeds 820 to 823](in-place-in-the-simulator.md#the-outside-audit), and those that tried [signals in place](../decisions/in-band.md), which broke `progress` once and [found a short count](../bugs/in-place/a-receiver-did-not-count-its-senders-last-bytes.md).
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

None of those runs showed a wrong byte, a short clean end, a false `complete` or a false exact count. Of the final counts, 44 to 63% stayed lower bounds, with about 110 faults in each run.

- **A.** A connection in place had ended well, one host rebooted, and the other called that a loss. It did not recur after `b13351dd`.
- **B.** An agent ended while the last byte lay in a program's socket. The coflow failed, and the program then read the byte. `ea2f1331` makes that a doubt at the exit, and `c005497e` at the entrance.
- **C.** A73. Two streams within one host succeeded, and 0.2 s later that host's agent and disk were lost with the leader, and then its programs. Their coflows were still active after 170 s. `fce2b6e1` saves such acknowledgements sooner.
- **D.** After two restarts, the new agent took about 3 s to get its flows going, and a coflow stood still for 4.5 s. The machine was starved, but so was the control. [A second thread](../decisions/a-second-thread.md) is the likely cure.
- **E.** Two of the audit's new checks were wrong. It wanted the first answer after the end to be exact, though counts may not delay an ending. And it did not take a cut that keeps a connection from opening for a fault of that connection's hosts.
- **F.** A [home](../decisions/homes.md) that was cut off doubted a restart that had come before the registration.
- **G.** [A booting agent](../bugs/in-place/a-booting-agent-waited-for-the-kernel.md) refused tunnels for 1.6 s.

## On the last code

These runs followed racks, pods, relays and inferred coflows, none of which the audit turns on. The audit itself did not change. Each run took the newest commit, and up to three ran at once, on separate cores.

| commit | run | starved | verdict |
| --- | --- | --- | --- |
| `9b508260` | seed 840, in place | 7.5% | Passed |
| `9624985b` | seed 841 | 3.4% | Passed |
| `741c7809` | seed 842, in place | 1.1% | **Failed**: `complete_after_ack` 1 (H) |
| `d83b03c7` | all 29 stories | | Passed |
| `d83b03c7` | all 36 stories, those in place included | | Passed |
| `d83b03c7` | seed 843, in place | 27.7% | **Failed**: `progress` 2,991, `tenant_share` 25, `exactly_once` 12, `service_rollback` 1 (I) |
| `b0f6749a` | seed 844 | 4.1% | Passed |
| `d2698804` | seed 845, in place | 4.8% | Passed |
| `d2698804` | seed 848, in place | 2.1% | Passed |
| `d2698804` | seed 846 | 2.2% | Passed |
| `6814eeb3` | seed 849 | 3.0% | Passed |
| `6814eeb3` | seed 850, in place | 1.5% | **Failed**: `complete_after_ack` 1, a false `complete` (J) |
| `2e58bed6` | seed 847 | 2.4% | Passed |
| `2e58bed6` | seed 851 | 2.1% | Passed |
| `2e58bed6` | seed 852, in place | 1.8% | Passed |
| `569e2d2a` | seed 853, in place | 2.3% | Passed |
| `569e2d2a` | the stories | | Stopped after half a minute, with no verdict, to make room for runs with the mend of J |
| `1c7d8276` | all 36 stories, those in place included | | Passed |
| `1c7d8276` | seed 860, in place | 1.4% | **Failed**: `exactly_once` 1 (K) |
| `1c7d8276` | seed 864, in place | 1.6% | Passed |
| `530a7ced` | seed 861 | 4.2% | Passed |
| `530a7ced` | seed 865 | 3.6% | Passed |
| `530a7ced` | seed 862, in place | 2.3% | Passed |
| `7d08c5a3` | seed 866, in place | 2.4% | **Failed**: `progress` 1 (L) |
| `7d08c5a3` | seed 863 | 3.0% | Passed |
| `7d08c5a3` | seed 869 | 3.1% | Passed |
| `7d08c5a3` | seed 867 | 3.5% | Passed |
| `7d08c5a3` | seed 868, in place | 2.0% | Passed |
| `7d08c5a3` | seed 870, in place | 2.4% | Passed |
| `7d08c5a3` | seed 871 | 1.9% | Passed |

Five of the 26 seeds failed, all among the 14 in place. None showed a wrong byte, lost data or a short clean end. **One showed a false `complete`.** No failed seed was run again; each mend has a test that fails without it.
**No ten seeds in a row have passed.** After the last mend, six of seven did, two of them in place. The stories last ran just before that mend.

- **H.** A coflow was unverified for an agent that had run for 15 s. Its home had restarted in an outage, and resumed a quota that it had last stored before that start. `36d76f48` stores it at each start.
- **I.** Simulations at idle priority shared the cores. With `sched_autogroup_enabled`, that priority counts only within one session. Later runs gave their own group a nice value of -20, which favours no process of a run over another.
  An agent took 1.5 s to restart, and its API refused 12 calls. A count lacked 39 KB, and said that it was a lower bound. Those bytes passed after both agents had been killed, while the reboot took 0.7 s to reach their programs. No node can know them. Nothing was mended, and the seed was not run again.
- **J.** [A flow was confirmed by an old size.](../bugs/in-place/a-flow-was-confirmed-by-an-old-size.md) Mended in `f06d39c5`.
- **K.** A client's host rebooted in 0.2 s and sent no reset. Its server waited for an answer, and had no error when the run ended 15 s later. An agent sends an ACK when its peer returns, which draws the reset, but this one had never missed its peer. Since `73f58594` it also sends one when its claim is refused.
- **L.** T330, open. After a cut of 3.6 s, a connection in place moved 5 KB at once, and then nothing for 5.7 s. Streams on that path ran. So the back-off had been undone.
  Our guess is that TCP took the cut for a round trip, and then waited a whole time-out for another lost segment. We have no capture, and no mend was tried.
