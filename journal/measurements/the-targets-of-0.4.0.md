# The targets of 0.4.0

2027-01-10

**The small tail on `crowded`, the shares and the reads from a store meet their targets. The costs of an agent and of the leader, 1,000 hosts, and real Spark's tail and weights miss theirs.**

Figures are from [the last runs](the-runs-for-0.4.0.md) and [the manual](../../docs/performance.md). A dagger marks an earlier run of this release, which was not repeated. A pair is without and with `dscp`.

## A small shuffle's cost

| figure | target | result | the cause of a miss |
| --- | --- | --- | --- |
| `peak`: small p99 | 3; 2.5 | **3.68; 4.05†** | [A dozen wake-ups and a commit](the-last-flow-of-each-small-shuffle.md) take 6 ms. A claim is two flows and 5.7 messages. |
| `crowded`: small p99 | 12; 8 | 10.6; **12.9** | The same, and waits behind other coflows. Why classes do not help is untraced. |
| `habits`: small p99 | 20 | **31.3; 32.0** | [The ideal blind order misses it too](the-last-flow-of-each-small-shuffle.md#habits). |
| `crowded`: mean over CUBIC's | 0.42 | **0.43; 0.45** | Untraced. An earlier 0.40 was against a run of CUBIC that had lost 15% of its time. |
| `habits`: the same | 0.55 | 0.52; 0.52 | |
| `crowded`: makespan over CUBIC's | 1.04 | **1.05; 1.06** | Untraced. The headroom alone is 3%. |
| `crowded`: an agent's cores | 0.12 | **0.55** | [A process is the port's clock](../decisions/what-a-grant-costs.md). Prompts alone take 0.14. |
| the lone shuffle: ms; messages | 6; 20 | **8.5; 114** | As in the first row. |
| a new connection for each fetch, over plain TCP's rate | 0.9 | 0.99 for 1 MB. **0.29 to 0.87 for 64 KB** | [The kernels do not pair when it opens](../decisions/a-claim-is-a-label.md#what-is-left). |
| an idle network: 50 KB and 10 MB, ms | 2.2; 3.9 | **6.5; 8.9** | As in the first row. The simulator was not run for this. |
| 4 hosts of 25 Gbps: mean and tail | below CUBIC's | 338; 270 ms against 659; 410, and 21; 23 against 141; 44 | |
| their agents' cores | 0.5 | **0.58 to 0.76** | The port's clock again. The kernel's [needs 0.42](at-the-limits-of-one-machine.md), but is off. |
| 8 hosts, with full cores: mean over CUBIC's | 1 | **2.0; 3.7** | [Signals and short packets](../decisions/a-host-that-cannot-fill-its-port.md) take the cores. |
| beside 10,000 idle connections | no loss | Not run. [7,000 cost 5% of the rate](../decisions/idle-connections-doze.md)†. | |
| a burst of 1,500 connections: an agent's seconds | 0.3 | **0.61** | [A flat profile](../decisions/a-claim-is-a-label.md#a-new-connection-for-each-fetch), of which a quarter is the agent's packets. |
| real Spark: queries' p95 over idle | 1.2 | **1.34** | The query with a broadcast loses time outside its tasks. The rest is untraced. |

Dask and Flink were not timed in these runs.

## Many hosts

| figure | target | result | the cause of a miss |
| --- | --- | --- | --- |
| 2,000: the leader's cores | 0.7 | **1.4** | [Messages](../decisions/the-leader-in-a-burst.md#what-stands-in-the-way): system calls and the scheduler take nearly half. |
| 2,000: p99 from seal to answer, ms | 10 | 8.9; 8.6 | |
| 10,000: registration p99 outside elections, ms | 25 | **71**; 21 | Untraced. The first run's machine lost more of its time. |
| 20,000: the leader's cores; registration p99 with no fault, ms | 5; 25 | **8.5; 22 to 199** by the second | The log's one thread is full in the burst. [Cells](../decisions/cells.md) are designed, and not built. |
| 20,000: age of saved counts, ms | 800 | 576; 565 | |
| 20,000: leases that expire in a rolling restart | 0 | **1,588; 3,160** | The load was itself late for 85%. The rest is untraced. |
| the longest wait at a kill; at a planned stop, ms | 300; 50 | **376 to 475; 61 to 82** | All reports and waits reach the successor at once. The load's own queue adds 20 to 210. |
| three coordinators need no operator | | **Not in every case** | See C10 in [the known issues](../../docs/known-issues.md). |
| 160 hosts on one machine, through a kill | every promise | **Three broke** | [Signals keep the network full](../bugs/in-place/signals-kept-the-network-full.md). |
| 1,000 real hosts | every promise | **Not run**† | [252 collapsed](a-thousand-hosts-again.md), with 3.4 times plain TCP's packets. |
| 250 real hosts: small p99 over that of 48; over plain TCP's | 1.3; 0.1 | **2.2**; 0.07† | Waits for senders and credit, which are untraced. |

## Who matters

| figure | target | result | the cause of a miss |
| --- | --- | --- | --- |
| simulated shares, in ten scenarios | within 3 points | Nine are. **One has 72.8 for 81.** | Untraced. That port carries only 94%. Real processes were not run again. |
| a minimum of 40% beside a swarm | 38 | 40.8 | |
| the simulated production job over fair sharing: weight 1; 3; 9; a minimum | 1.1; 0.62; 0.42; 0.62 | 1.00; 0.56; 0.38; 0.50 | |
| an urgent job, s; all urgent | 23; no change | 19.8; no change | |
| real Spark's production job over plain TCP: weight 1; 3 | 1.1; 0.7 | **1.24; 0.98** | Untraced. It was 1.57 before weights divided. |
| real Spark's queries: the rise of their p95 | 10% | 1.34 times idle, where it was 1.7. Not run in turn. | |
| an honest tenant's mean slowdown over fair sharing's | 1 | By streams, 0.41 on `crowded` and 0.80 on `habits`. **In place, 1.1 to 1.3 on `habits`**†. `peak` was not run. | [One tenant of large shuffles](the-last-flow-of-each-small-shuffle.md#habits) comes last in the order. |
| the attacks | 1.5 | **`twins` has up to 2.55, and `incast` 2.62** | For `twins`, [the weights](the-runs-for-0.4.0.md#what-the-weights-cost-the-attacks). `incast` missed before, by design. |
| the rise of the simulated small p99 | 10% | `crowded`: −7; **+16**; −5%. `habits`: 0; −5; −2%. | Untraced. |

## Servers with no agent, and yesterday

| figure | target | result |
| --- | --- | --- |
| four queries beside reads from a store, s | 4 | 2.9 to 3.0 |
| the reads alone, of their rate | 90% | 100% |
| the error of `usage` | 2% | none |
| a record survives a failover | | [It does](records-bills-and-external-servers-from-outside.md)†. |
| a search among ten million records, s | 1 | [Up to 0.64](../decisions/yesterdays-records.md#searching-ten-million)† for a page. **All pages of a search for a text take longer,** since it has no index. |
