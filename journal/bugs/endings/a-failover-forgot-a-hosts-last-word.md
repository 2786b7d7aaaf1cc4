# A failover forgot that a host had answered a seal (N10)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** A seal of tunnels named a host that had nothing left. The host said so, and was shut down. Then the leader changed while another host's connection was still open.
Every byte arrived, and the coflow failed as abandoned: "host h2 took part, and has been silent".

**Cause.** Only the leader's memory held which hosts had answered. A new leader asked them all again.

**Fix.** Once a second the leader puts into the checkpoint those hosts that have reported since the seal and have nothing open. A new leader does not wait for them.
The coflow's tallies are saved again in the same checkpoint, so a host is never excused without the loss that it has reported.

**Cost.** Checkpoints have a new field. A coflow that outlives its seal by a second saves each awaited host's number once. A host that answers in the last 1.5 s before a failover is still asked again.

**Tests.** `TestAHostsLastWordOutlivesTheLeader` in `test/blackbox`, and `TestANewLeaderAwaitsOnlyTheHostsThatHadSomethingOpen` in `internal/sched/plan`.
