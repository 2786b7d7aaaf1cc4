# Reopening all links on crowded cores

2027-01-08

Status: current

After a fault had ended all links, agents that shared a few cores stood still for seconds, or for good (A89). [An earlier fix](../bugs/scheduling/slow-handshakes-multiplied.md) blamed what was left on the cost of TLS,
and we expected to need a handshake without public keys. That was wrong. In a profile of the bug's test, TLS had 23% of the processor time. The rest was work that nobody needed.

All figures are of real sockets on loopback, on two cores of a busy virtual machine.

## What was wasted

1. **Time-outs took a late goroutine for a silent peer.** The kernel had connected long ago, but the dial's timers fired first. So each dial was hedged, lost its turn after 20 ms, failed after 1.2 s, and began again.
   Now a wait that has run out first lets everything that is ready run, twelve times over (`clock.LetOthersRun`). That costs an idle agent microseconds, so a dead peer is given up as soon as before.
   The earlier entry had refused turns that last until their handshake ends, since paused peers would hold them all. This gives the same bound without that cost.
2. **Idle links were reopened at once,** at up to 200 a second for each agent, and in real time. That starved the coordinators and the jobs. An agent now reopens two a second. A flow still dials its link at once.
3. **Each handshake signed and verified again.** Agents now resume their TLS sessions. Links whose payload is not encrypted also leave out the post-quantum key exchange, since their keys guard no secret.

## Each change's gain

One connection and its handshake, both ends on one thread, in three runs of `go test ./internal/auth/trust -bench Link -cpu 1`:

| key exchange | full, ms | resumed, ms |
| --- | --- | --- |
| X25519 with ML-KEM, Go's default | 1.30 to 1.49 | 0.81 to 0.96 |
| X25519 | 0.97 to 1.18 | 0.56 to 0.69 |
| **P-256** | 0.99 to 1.16 | **0.57 to 0.62** |

56 agents on one thread, with a coflow for each of the 3,136 pairs, in single runs:

| | until the last has a byte | failed dials |
| --- | --- | --- |
| before | 2,405 still waited after 30 s | 64,144 |
| with 1 | 10.2 s | 0 |
| with 1 and 3, after a reset | 6.6 s | 0 |
| before, but with all links open already | between 2.0 and 2.5 s | |

Of the 6.6 s, system calls took 36% of the processor time and TLS 22%. A handshake of our own, from a shared key, could gain no more than that, so we did not build one.

50 agents as processes, which is about as many links for each core as in the audit that found the bug. A coflow of four flows arrives every 250 ms, and all links are cut for a second, three times
(`bench run --scale 5000 --faults break-links@8s+1s,break-links@16s+1s,break-links@24s+1s`). The first and last rows ran in turn.

| | mean CCT just after a fault, ms | backlog that fell in stalls of the machine | `progress` |
| --- | --- | --- | --- |
| before | 2,733, 2,586 and 3,264 | 72, 72 and 61% | void in all |
| with 1 and 3 | 2,430 | 19% | void |
| and eight idle links a second | 768 | 8% | void |
| **and two** | **60, 896 and 267** | 0, 8 and 0% | held, void and held |

## What is left

The marked test still fails, and would with no handshake at all: one thread cannot start 3,136 coflows within its limit. So it bore the mark of T343 for a while. But opening links is still [most of its stall](../measurements/the-tests-that-changed-since-0.2.0.md#the-fourth-reading), so A89 stays open.
Its harness had also held one lock across all dials, which hid the first change's gain until we found it.

**Cost.** After a fault that ends all of its 2,000 links, an agent needs 17 minutes until the idle ones are warm again. Until then, the first flow to each peer waits for one resumed handshake.
A restart is not affected, and neither is the loss of a few peers. An agent keeps two encoded certificates for each peer that it has dialled.

## A second look

**The run that found A89 no longer shows it,** at the same links and arrivals for each core: 65 agents as processes on three cores. These emulated runs took turns, and none was in real time, which 0.2.0 lacks.
They played `workload peak --hosts 65 --length 3s --stretch 15`, with `bench run --scale 2500 --faults break-links@15s,break-links@30s+2s`.

| | longest wait for a byte, s | `progress` |
| --- | --- | --- |
| `e726fda` | 4.8; 7.5; 4.2 | broken in all |
| `ff94eaec`, `--priority=false` | 0.40 (of the small coflows); 0.42; 0.32 | void, with 7.9% in stalls; held; held |

In real time those cores do not carry even 43 agents, with no fault at all (T341). At `--length 4s --stretch 10`, small coflows took 2,174 and 2,963 ms on average. With the faults they took 2,716 ms in real time, and 82 ms without it.
Go's monitor threads had a quarter of the agents' samples. One run of 65 agents in real time, with `--faults brief --seed 711`, broke `progress` and `tenant_share` with 54% in stalls.

**The marked test still fails.** It gives one thread 2 s for 3,136 links and coflows, or 0.64 ms each for both agents and both programs. We timed its load to the end, on a machine whose speed halved between the columns.

| | one run, s | three later runs, s |
| --- | --- | --- |
| the test's load | 7.4 | 21.9; 19.6; 20.2 |
| with no check of certificates, which is the most that a cache of them could gain | | 21.6; 20.6; 20.2 |
| with all links open already | 2.5 | 4.0; 4.3; 3.7 |
| only the connections and their TLS, full, from the benchmark above | | 4.4 to 4.7 |
| the same, resumed | | 2.3 to 2.8 |
| only bare connections, and three bytes on each | 0.27 | 0.48; 0.51; 0.58 |

The first run used 6.3 s of processor time: 3.2 for handshakes, 1.0 for steps and their writes, 0.3 for saving counts, and 0.2 each for tickets and dials. So little waits, and no one part is the cause.
The slow runs also took 229 to 1,203 connections more than they had links, which we did not trace. Under the race detector, as in CI, the test's 1,024 coflows took 11.1 s, and 6.1 s with open links.

So no agent that opens each link with Go's TLS can pass. That does not hold for every system: bare connections and tickets leave room for a handshake from shared keys.
It would also need a coflow's start to cost a third of what it does. We did not put a handshake of our own into a release untried, so A89 stays open for this case.
