# The audit's search was timed by the wall clock

2027-01-10

**Found by.** A run of CI at a load average of 180, in which the simulator's short tests had the lowest priority.

**How it showed.** `TestAnUrgentCoflowPassesItsTenantsShorterOne` was void for `registration_durable`, since one history was "too tangled". The whole run had eight calls.

**Cause.** The search for an order of calls had 10 s of real time, and its goroutine had no core for that long. Nothing else in the simulator's verdict reads a real clock.

**Fix.** The search has 30 million steps. The tangled history of the audit's own test takes 0.1 s for a hundredth of those, so that is as much as an idle core did before.

**Test.** `TestWhatTheRecordCannotDecideIsVoid`, whose search now runs out of steps.

## Three more failures on that machine

Other builds and benchmarks shared the stages' cores. No test has changed. The first two causes are inferred.

| test | how it showed | what was found |
| --- | --- | --- |
| `TestJSONWorksAtEveryMember` | `unexpected EOF` | The members lost their leader and gave up handshakes for 4 s, and net/http dropped the test's connection after its fixed 2 s without a frame of settings. Four builds were running on those cores. |
| `TestCrowdedAgentsReopenEachLinkWithOneResumedHandshake` | 18 failed dials | It took 68 s, so its one thread had about an eighth of a core, and a step of a handshake has 10 s. It needs 8.7 s of processor time, and 8.6 at 37e62ccb. |
| `TestHostsShareProcessesInALargeCluster` | nothing to look at for `progress` | The machine stalled for 284 ms of the run's 1,862 ms of backlog, which voids that promise. One stall of 100 ms is enough, there and in `runbench`'s other short runs. To accept a void run would be looser, so the test still needs cores that do not stall. |
