# An honest test bed: the best peers, and jobs that act as connectors do

2027-01-09. Status: current.

## The problem

The README compared us with CUBIC on untuned links of 100 Mbps. Earlier experiments showed three faults in that bed.

- **The baseline was weak.** One lost segment cost it 200 ms, and one packet could hold a link for 5 ms. Tuning took its small p99 on 32 hosts from 320 to 106. Plain TCP with priority marks reached 10 there.
- **The load was no connector.** It named one entrance, so every other sender waited for a commit. It sealed before its bytes had arrived. Plain TCP's end was told over a local socket, past every queue.
- **Hosts had one core,** on which a real-time agent kept its own tasks waiting.

## Options

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Which peers? | `marks`, and `sizes` as a floor | Small p99 on `crowded`, 8 hosts, one earlier run each: BBR 102, a class for each tenant 145, a flow's bytes 34, a coflow's sent bytes 22, `marks` 20, `sizes` 9. The weaker ones add code, and no rival. |
| How does a job learn the end? | Each receiving host writes a word to the driver's host, on TCP over the shaped links. Every rival waits for it. | Polling the receivers, as runs on many machines did, repeated datagrams for a coflow's whole life. |
| Does handing out tasks cross the links? | No. | Its size is not scaled, so it would weigh 25 times too much. Every rival is spared one trip. |
| The coordinators' disk? | They keep the real one. The agents' disks and the record go to memory. | A log in memory would make commits free. This choice would flatter streams, whose payload waits for an agent's sync, so streams are not in the table. |
| How often are TCP's bytes read? | Every 10 ms, among any number of hosts. | Every 50 ms misses an excess that straddles two windows. |

On many machines, a host now gets five minutes of silence, and not 30 s, before the others close their connections. That removes one suspect in the collapse on 1,000 hosts. The run was not repeated.

## Results

16 hosts of 1 Gbps on 32 virtual cores. Cells are the small p99 slowdown for seeds 7101; 7102; 7103. A star marks a run from which the hypervisor stole over 2%. [The manual](../../docs/performance.md#against-plain-tcp) has the commands and the other figures.
The last three rows took turns on one machine, and the peers ran on another. `9e688bcb` had today's load. No run was repeated or left out.

| | `peak` | `crowded` | `habits` |
| --- | --- | --- | --- |
| tuned CUBIC | 207; 270; 191 | 204; 154; 1,717\* | 67; 53; 82\* |
| `marks` | 3.3; 3.7; 56 | 19; 15; 21 | 73; 58; 86 |
| `9e688bcb` | 7.2; 7.3; 57\* | 55; 60; 7,801\* | 34; 23; 982\* |
| `e476bb27`, which ends coflows by the job's word | 5.9; 6.0; 9.9\* | 95\*; 37; 103\* | 31\*; 23; 88\* |
| the same with `--dscp` | 6.5; 5.6; 7.6\* | 4,668\*; 50; 1,106\* | 30; 23; 182\* |

- The new endings take a sixth off `peak`'s tail, in both quiet pairs. On `crowded` they take 60 to 37, but that is one quiet pair.
- `marks` has the shorter tail on `peak` and `crowded`. It stalls a coflow for 1.8 to 25 s in every run.
- Classes in the switch gain nothing that these runs can show.
- **Short of cores, we collapse,** before and after the change. With 10% or more stolen, means rose up to sixteenfold. The agents use 10 to 11 of the 32 cores on `crowded`.
- **`progress` broke in 2 of 24 runs of `e476bb27`,** with no injected fault. Both had `--dscp` and seed 7103: `crowded` stalled once for 1.67 s with 11% stolen, and its fetching form seven times, for up to 1.58 s, with 23%. Only the verdicts were kept, so the cause is not traced. No other promise broke.

**The old way of loading,** once, on `9e688bcb` with seed 7101 and a shared disk: `crowded` had 82\* against 55 the new way, and `habits` 51\* against 34. `peak` had 217\* against 7.2, but lost 20% of its time and says nothing. That difference is the benchmark's, and no gain of the product.

**`crowded` again, on a quieter machine.** Seed 7104 has 1,115 small coflows. Old and new ran in turn, in place and without `--dscp`, and no promise broke.

| | small p99 | small p50 | mean CCT, ms | stolen |
| --- | --- | --- | --- | --- |
| `9e688bcb`, with the new load | 102; 50; 69 | 11.8; 7.9; 9.2 | 1,037; 990; 983 | 4.5%; 0.1%; 0.9% |
| `64bcb2ed` | 37; 41; 35 | 7.1; 6.6; 6.8 | 971; 968; 956 | 1.1%; 0.2%; 0.4% |

The agents take 10 cores together in both. The five rules were not timed one by one; the timelines put the gain in the seal.

## Where the slowest small shuffles' time goes

These are units of slowdown, as means of each run's 20 slowest, with seed 7102. A step ends when the coflow's last flow has taken it.

| | admitted | claimed and open | last byte | word | seal |
| --- | --- | --- | --- | --- | --- |
| `peak`, `9e688bcb` | 0.4 | 3.0 | 2.0 | 0.1 | 2.3 |
| `peak` | 0.5 | **3.6** | 2.0 | 0.05 | 0.8 |
| `crowded`, `9e688bcb` | 2.9 | 31 | 1.5 | 0.1 | 29 |
| `crowded` | 2.5 | **31** | 1.2 | 0.2 | 4.1 |
| `crowded`, fetching | 2.2 | **130** | 0.3 | 0.1 | 3.7 |
| `habits` | 0.04 | 0.8 | **22** | 0.01 | 0.4 |
| `crowded`, `marks` | 0.01 | 3.2 | 15 | 0.05 | 0 |

The seal has left the tail, and claims are now most of it. On `habits` it is the order at the gates.

## Wrong guesses

- We expected fetching to cost about as much as sending. Its quiet tail is two to three times longer, all of it before the request reaches the sender. We did not trace whether the claim or the request waits.
- We expected the word to cost the rivals something. It is under 0.3 units for us and for `marks`, except in noisy runs, and 0.2 to 4 for CUBIC.

## Not done

`sizes` was not measured on this bed, nor streams, busy cores or real rates. The stored rows of `crowded`, which the README shows, need quiet runs again. The simulator still has no finite switch buffer, congestion window or waits for disks.
