# Torture under the job's word

2027-01-09

All runs are simulated, by `shufflefair torture --scale 250 --seed SEED`. Before [seals named their attempts](../decisions/a-seal-names-its-attempts.md), 64 of 150 fresh seeds failed by streams. Now 5 of 300 do, and none for a stall.
No run lost, repeated or reordered a byte, or showed a wrong ending. A seed takes about 30 s of a crowded core, and a few take five minutes.

## The runs

Each range stands for five families of seeds. With 585000 they begin at 585000, 1585000, 3585000, 7585000 and 15850000.

| commit | transport | from | seeds | failed |
| --- | --- | --- | --- | --- |
| `e6357bbc` | streams | 585000 | 300 | 3585053, 7585032, 15850002, 15850017, 15850047 |
| `e6357bbc` | in place | 586000 | 168, of 300 planned | 1586005, 1586018, 7586009, 7586016, 7586023, 15860006 |
| `b162d34d` and `5bfe2c6f` | streams | 584000 | 64 | none |
| `fd919626` | in place | 583000 | 33 | 583004, 1583000, 7583002, 7583003 |
| just before `fd919626` | streams | 582000 | 42 | 7582000 |

Two earlier batches ran before the audit knew the new endings, and say nothing. By streams 15 of 20 seeds failed, and in place all 11.

## What was mended

| seeds | what showed | cause |
| --- | --- | --- |
| 7582000, 583004, 1583000, 7583003 | A count passed for exact while a connection of its unverified coflow ran on. | An ending no longer cuts connections off, and hosts did not yet count what followed it. All four pass since [they do](../decisions/a-count-rises-after-the-end.md). |
| 7583002 | A count lacked one segment. | The simulator's agent did not look at its kernel when a connection broke during its pause. The real one does. |
| 7585032, in part | A count lacked two whole flows for good. | After a failover a sender delays its acknowledgements by 0.5 s. The job's word ended the coflow sooner, and the receiver had lost its disk. They now go out at the end. Two small scenarios did not show it, so the test is of the host alone. |

## What still fails

| seeds | promise | what is known |
| --- | --- | --- |
| 7585032 | `service_rollback` | In an outage of 67 s, both hosts of some flows lost their records, by a wipe and a rewind or a reboot (N30). Of four coflows that we looked at, two lack exactly such a flow, and the other two have such flows. |
| 1586018, in place | `service_rollback` | RY1. A connection outlives its coflow, whose count has settled. The next leader counts it no further, so the flagged count lacks bytes from after the end. [Mended](../decisions/a-count-settles.md#reopening) since. |
| the others | `tenant_share`, `floor` or `progress` | They have since been [traced](ten-seeds-traced.md). |

## A seed that used to pass

Seed 3320114 in place held `progress` with 0.93 s, and now stalls for 2.9 s. Its coflows used to wait for two hosts that are cut off for 11 minutes, and the run took 729 s. They now end, and it takes 235 s.
When host 0 is cut to 2.5 Mbps it has 287 coflows, over twice what such a port can serve (T91). The seed is marked, and must pass without that one fault. [A later trace](ten-seeds-traced.md#seed-3320114) says where the crowd comes from.

## The headline figures

Naming attempts and vouching moved none, since those runs have streams and no faults. One row moved when coflows that outlive their ends came to cost a row in a report: `crowded` has a p99 slowdown of 4.31 for 4.38, and a mean CCT of 234 ms for 227.

## After counts could be reopened

At `48173399`, 20 fresh seeds passed by streams, and 16 of 20 in place. The four also fail without that commit, and none is traced or marked.
9131005 and 9131006 break `progress`, and 9131013 `floor`. 9131004 breaks `service_rollback`: 15 counts are short after an outage of 342 s, in which five hosts' agents are wiped, rewound or rebooted. That looks like N30, but we did not match the missing bytes to those flows.
