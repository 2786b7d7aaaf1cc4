# Weights that divide, minimums, caps and urgency

2027-01-10. Status: current.

## The problem

Weights acted only in the slice. Two endless shuffles at 1:9 got 59:36 in the simulator, and a production job beside three analysts took 89 s, where per-flow fairness gave 43 s. Least attained service makes a long job wait for every shorter one, whoever owns it.

## The decision

**Weights.** Each gate keeps a `policy.Ledger`. In a review it divides the bytes that passed among the tenants that waited, departments first, and books what each lacks. A tenant that lacks more than `share_lag` of the port is behind, and its large coflows go before other tenants'. The top queues still go first. The order changes only in a review, so a grant costs one more addition and no search.

**A minimum** is a larger share of the slice, because both ports of a flow already agree on the slice, and it already works with no leader. At first its bytes went before the top queues all at once, and small p99 rose from 4.1 to 60. Now they are paced, and it is 4.3.

**A cap** is a bucket in the gate. The kernel does not know it, so it leaves a capped tenant's grants to the agent.

**Urgency** only demotes: a coflow goes just behind its own tenant's more urgent ones. A promotion would pay whoever marks everything urgent.

**Declared uplinks** have no gate, so the leader keeps the same ledger for them. A tenant that is behind there tolerates 3.5 ms of queue. With 2 ms, streams at 3:1 got only 58%.

**The slice stays flat**, by each tenant's own weight, so `tenant_share` means what it did. A department with many teams gets more of that tenth, which the ledger takes back from the rest.

## What it gives

Simulated in place at scale 250, with one seed. Shares are percent of a port, which these runs fill only to 92 to 96%, with or without the rule.

| | lag of 1 h, the old order | 500 ms | 1 s |
| --- | --- | --- | --- |
| two endless shuffles at 1:9 | 59:36 | 9.7:86.2 | 9.6:86.1 |
| the same, with a minimum of 60% for the first | | 61.0:33.3 | 61.9:32.2 |
| the same, with a cap of 30% for the second | | 64.5:30.0 | 64.0:30.0 |
| a department of eight teams, beside two teams at 1:3 | | 47.3:12.2:35.7 | 47.6:11.8:35.6 |
| the production job at weight 1, 3 and 9; per-flow fairness gives 43.1 s | 88.7 s at 1 | 43.6, 22.9, 15.3 s | 44.1, 24.0, 16.1 s |
| small p99 beside it | 4.10 | 4.2 to 4.3 | 4.1 to 4.3 |
| a job among its tenant's shorter ones, normal and urgent | 41.9 s if normal | 41.9, 20.9 s | 42.0, 21.2 s |
| `crowded` on 16 hosts, small p99 in three seeds | 6.1, 5.9, 5.5 | 6.6, 5.5, 6.4 | 6.1, 5.9, 5.3 |

Real processes on a busy machine, at 500 ms, gave 9.4:84.6 for the first row and 62.6:29.7 for the third.

**The default is 1 s.** On real processes that lacked processor time, 500 ms raised the mean completion time of `crowded` by 9 to 20% in three seeds. On `peak`, with one seed, real processes gave a mean completion time of 1,115 ms with 1 h, 1,213 with 1 s and 1,306 with 500 ms, and a small p99 of 5.3, 4.8 and 6.7. So weights still cost about 9% of the mean there. The price of the longer lag is that a share over 24 s can be 6 points off.

## Open

- With 500 ms, `TestPromisesHoldUnderAFloodAtASlowHost` broke `tenant_share` in the commit that brought the rule: the slow host's use of its port fell from 8% to 3% after 455 s. With 1 h it did not. That commit passes once a slow path's clock in the slice keeps moving (2bf3330d), and so does the present code. But each is one run of a chaotic case, and the collapse itself was not traced.
- A fluid model said that the allowance slows an honest tenant of `habits` to 1.8 times what TCP gives it. In the simulator, on streams at full size, no tenant has more than 0.81 of its mean slowdown under per-flow fairness, in three seeds. In place at scale 250, that tenant has 1.3 times it (28.7 against 22.2, seed 2), and also with a lag of 1 h. The others have 0.3 to 0.5. Under `aalo`, which has no allowance, it has 33. Nothing here changes that, so it is a known issue (PW1), with no test. On 8 hosts for 20 s, with that seed and scale, no tenant had over 0.86 of its mean under fair sharing, so a test would need a larger run.
- The audit checks minimums, but not caps.
- The policy file takes no listed ports and no YARN queues.
