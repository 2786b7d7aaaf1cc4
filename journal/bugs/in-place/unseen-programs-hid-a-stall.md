# Resting programs in a container hid a stall (T16)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** A coflow had thirty tunnels whose programs rested, and one whose program read. That reader stood still for 1.0 to 1.3 s if the programs were in another network namespace, and for 0.2 s if not.

**Cause.** The agent cannot see such a program's socket, and took whatever it had passed on for read. So each probe of a resting flow passed for the coflow's progress.

**Fix.** The tunnel now says that it cannot see its program. The receiver then probes every flow of that coflow that has stood still for 0.3 s.

**Cost.** Up to three probes a second for each starved flow of such a coflow, and a new answer in the local protocol.

**Test.** `TestRestingProgramsInAContainerHideNoStall` in `internal/agent/inplace`, and `TestAnUnseenReaderHasEveryFlowProbed` in `internal/sched/host`.
