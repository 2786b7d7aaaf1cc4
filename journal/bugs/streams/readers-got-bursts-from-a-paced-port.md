# Readers got bursts from a paced port (T343, open)

2027-01-08

**Found by.** The outside audit of `2e290c90`, on busy cores (emulated). It reported `port_capacity` five times, each by bytes read. Rates are parts of a port.

| seed | port, time | read in 100 ms | the longest `Read` before it | the probe's stalls | read over the pause and the burst together |
| --- | --- | --- | --- | --- | --- |
| 937 | h2, 13.58 s | 2.21 | 203 ms | 84 ms | 0.91 |
| 937 | h5, 4.30 s | 1.63 | 139 ms | 32 ms | 0.90 |
| 939 | h3, 127.42 s | 1.80 | 159 ms | 34 ms | 0.90 |
| 939 | h4, 25.41 s | 1.54 | 135 ms | 22 ms | 0.78 |
| 939 | h5, 82.98 s | 1.85 | 135 ms | 54 ms | 0.86 |

**Cause.** Bytes piled up on the receiving host. Each time, the giant coflow's readers in one process paused together, and several then got about a receive window (1 MB) at once.

- Their writers on other hosts went on at about the port's rate through the pause, and made no burst after it. So the agent went on granting, at an even pace.
- That coflow's *writers* in the paused process stopped too. They share the readers' session, and their messages do not wait for the agent's disk. So the whole session stood still.
- The probe of allocations saw nothing, and that of wake-ups only a part.

**Why a session pauses.** Seed 955 ran with Go's flight recorder in each application, which saved a trace whenever 2.4 MB were read within 20 ms. It had the same kind of violation, and one of `floor`. In its 11 traces, single threads wait for a core while the probes' threads run:

| what a session's goroutine was doing | for up to |
| --- | --- |
| "running", on a thread that had no core | 151 ms |
| waiting for a lock that a stream's goroutine held | 156 ms |
| waiting for the collector, whose worker had no core | 77 ms |

The traces were not matched to single violations, and the agent was not traced. But the application's own starvation is enough to explain such pauses.

**Verdict.** Nothing here shows an excess of grants, which the audit cannot see. Its rule for reads assumes that the probes see every stall between a grant and a `Read`, and on these cores they do not. The rule was not changed.

**Test.** None. The simulator audits grants, which kept to 104.9% [with starved agents](../scheduling/coflows-stall-on-crowded-cores.md). A stopped reader gets such a burst at will, but that breaks no promise. The audit's finding needs a stall that its probes happen to miss.

## A cure that cost too much

`35c565ac` stopped a client's credit as soon as a small socket was full, on ports under 1 Gbps. A stopped client then got 0.2 MB, and not 5.2. Three busy audits had no burst.
But a starved client took only a socket's worth each time that it ran, and its flows got no probes meanwhile. In seed 958 some waited 1.2 s while others of their session moved. `956b92b9` took it out again.

| `bench run --scale 250 --busy-cores` of `crowded`, in turn | without | with |
| --- | --- | --- |
| 6 hosts on 7 cores: mean CCT, ms | 254; 282; 244 | 287; 231; 284 |
| 4 hosts on 3 cores, which were the limit: mean CCT, ms | 1,251; 588; 480 | 1,574; 1,029; 1,059 |
| its makespan, s | 9.7; 8.9; 8.8 | 11.3; 10.3; 10.6 |

We guessed that the cost was the agent's blocking `poll` for room. Waiting in Go's poller instead gave 340, 317 and 261 ms in the first row, and was not committed.
