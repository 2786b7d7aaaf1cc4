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
