# An observing host hung up on a paused reader (C67)

2027-01-06

**Found by.** A tester of the core.

**How it showed.** In the mode `observe`, at 25 Gbps, a process that read from eight hosts was stopped for a second. Most of its flows were aborted.

**Cause.** Each sender held up to 31 MB of credit. All of that arrived, and waited in the agent, which hangs up on a client at 96 MB.

**Fix.** The senders that hold credit share the largest window, of 32 MB, which is enough to fill the port. Each keeps at least 32 KB.

**Cost.** Senders that stand still with credit narrow the others' windows. That was not measured.

**Test.** `TestAnObservingHostsSendersShareOneWindow` in `internal/sched/host`.
