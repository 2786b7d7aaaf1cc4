# A reader of pledges, bills and changed tests

2027-01-10

This is a model's reading, by one that wrote none of the changes. It covers the commits from `f264596e` to `177705f2`, without the agents' connections in place, the clients and the connectors.
Its own mends have had no further reader.

## Found

| finding | now |
| --- | --- |
| **Four faults billed 400 bytes for 200.** [The rule's entry](../decisions/a-bill-outlives-its-agent.md) had admitted that, with no test. | Mended. `TestALostDiskThatComesBackBillsNothingTwice` failed first. |
| `tenant remove` left that tenant's owners in the policy. The cluster's own export was then refused, and a later tenant of that name would have had their connections. | Mended. `TestATenantsOwnersGoWithIt` failed first. |
| Seed 3585053 lost its mark (RY2) while it passed by luck. It breaks `tenant_share` again, by 1.27 s. | The mark and the row are back. [The rest of that bug](../bugs/scheduling/new-flows-stopped-a-slow-paths-clock.md) is open. |
| An `apply` that is repeated after a lost answer prints no changes, although its first copy made them. | Left. They are made once, and whole. |

## Arguments

These were checked by reading the code against its proof. Nothing here is a new run.

**[The pledge](../decisions/a-pledge-between-two.md) holds.**

- Each way past the guard hears the holder or waits out the pledge. An empty disk has no operator's word to go by, and so hears the holder.
- The new way past the guard does not break the shutdown notice's invariant. A notice with another witness is given only by a free member, of which no holder has a pledge.
- Only an answer to an inquiry that withdraws can free a member. The one other inquiry of a running member, in `checkCaller`, is sent only by a lone voter, which has no pledge.
- A late pledge fails on the holder's incarnation, its count of runs or its count of withdrawals. A late inquiry or withdrawal can only void a pledge.
- Acknowledgements and votes that still wait for the disk at the binding are within the pledge's log and term.
- A holder that has itself returned by a notice may lack entries that the member had acknowledged. Those were never committed, and its earlier run can commit no more.

One corner may cost time, and was not staged. The guard takes a repeated pledge even from a holder of another life. After `recover`, with that holder still running, the member would ignore the third one's name for 5.6 minutes.

**A refused dial** only ends a follower's patience. Reads ask a majority, and a hand-over could always begin a term at once, so nothing rests on the timeout.

**[Counts after a prompt take-over](../decisions/a-restart-delays-nobody.md) keep `service_rollback`.** Every count that was shown came from the log. The vouching dates each host that is in contact by its last whole report, and a provisional ticket by its first.
A leader that took over at once vouches only once it has heard the living hosts, so a second failover waits as before.
The margin is 0.1 s. A leader whose heartbeats stop, but which keeps its majority for longer than that, can miss by the difference if its log was already 0.9 s behind. That used to hold only for hosts that died with it.
No test stages a prompt take-over from a log that is nearly so old.

**Connections that do not report by themselves** change no ending against the promises. A break is still reported at once. A coflow ends unverified only after a report of every live host that is later than the seal, and that has its open connections.
A seal with `received` can now complete a coflow whose open connection the leader has yet to hear of. That is the job's word.

**The bounded list of endings** can only put more coflows in doubt, since a host keeps the highest of each mark and a full report starts the list again.

**The directory's differences** open whole. Format 1 is read as before, a base is on the disk before a state names it, and a failed write removes nothing. A damaged base costs the whole saved state, as a damaged state does.

**The registry.** Each new command has a kind or a field of its own, and no new check rejects a zero, so old logs replay alike. The rule for unlisted callers acts only from protocol 14 on. Each coflow is merged on one thread, in the log's order.
`apply` is one entry, which is checked before anything changes. It confirms the leadership even if it changes nothing, and a test has a tenant's token refused.

## Changed checks

| check | verdict |
| --- | --- |
| The simulator's scripts have a share lag of an hour. | **Weaker:** no adversarial workload met the default settings any more. All 41 now run both ways, and pass with the default: no stall over 0.71 s, and no share over 0.14 s short. That takes 350 s of processor time. The scripts of slow hosts, slow ports and short backlogs still have only the hour, unless you give `-share-lag 0`. |
| So do the benches of `gate` and `host`. | As strict for the slice. No bound on a window was checked while a tenant catches up, which `TestNoWindowPassesTheLimitWhileTenantsCatchUp` now does. |
| So do `TestSteeringReachesRunningCoflows` and Spark's held stage. | As strict. Both need a coflow that has only the slice, and a new test steers with weights. |
| Seeds 3585053 and 7586016 gave way to tests with no seed. | **Weaker:** those test one rule each, and no promise. Both are back. The first is marked, and the second passes. |
| RY3's seed, RT1, U31, OU4 and LT1 lost their marks. | Stricter. The same runs must now pass. |
| The mark of seed 3320114 accepts `tenant_share` alone. | As strict about what else may break. It would not notice if `progress` broke again. |
| A long flow's pause in `test/disks` leaves out the test's own stalls. It was changed after a failure. | Accepted. The promises leave out such a stall, the probe is a timer and a pipe, and the limit, load and faults are the same. A held write delays no probe, since the next time is taken after it. The cause of the failure in CI is still an inference. The test does not call a run void when stalls pass 5%; it logs each pause of over 0.5 s. |
| The audit bounds what is owed by a cap, and cuts a record at `until_ms`. | The same for every workload with neither. |
| The ledger's random test lost its excuse, and two tests of LT1 became one. | Stricter. `wantCount` checks the flag. |
| `TestAHostReportsItsConnectionsAtOnceAndUnasked` became a table. | Its three reports are one case. The quiet cases ask less, as the design does. |
| `TestAPortKeepsRoomForAFloorThatHasJustEnded` has the kernel report its bytes. | The same limits. |
| The meter's test saves an empty batch. The test of real time is told that the cores are crowded. | As strict. Each follows its rule, and no assertion changed. |
| `test/kernels` matches tests by pattern, and runs more of them. | Stricter. Each name matches one test. |
| `test/kubernetes` asks for three coordinators. | The same as before, so the chart's new default of five has never been installed. |
| The flood of `TestRealCausesAreFound` has a lag of an hour. It was changed after a failure. | Accepted. The load and the wait are the same, and a new test demands the answer that is right by default. |
| The simulator's golden figures | Two rows moved, by under 3%. |
