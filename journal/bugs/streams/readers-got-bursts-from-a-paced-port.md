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

The record cannot tell whether the session's goroutine waited for a core, for the collector, or for the agent to flush its socket. Applications waited for a core for 22 and 26% of these runs.

**Verdict.** Nothing here shows an excess of grants, which the audit cannot see. Its rule for reads assumes that the probes see every stall between a grant and a `Read`, and on these cores they do not. The rule was not changed.

**Proposed.** Keep the agents' traces of grants in a busy run, and take a Go execution trace in a worker whose `Read` has lasted 100 ms. The first would judge the promise itself, and the second would name the wait.
