# A second reading of the tests that changed

2027-01-05

The new scheduler, the move to etcd's Raft and the new rules of completion changed or removed many existing tests. A test that its author adjusts until it passes proves little.
So a reader who had written none of it compared them with their old forms, tried the old limits on the new code, and planted bugs where in doubt.
All figures are simulated or in virtual time, unless they say otherwise.

## One rule for brief stops

`nudge-agent` stops an agent by signal for 30 ms in every 800, and counted as a fault. `noisy-host` takes its processor for 20 ms in every 200, and counted as none.
At the floor with a slice of 40% no port can pay both readings, so the pair passed only while the agent looked for `SIGCONT`, which is to recognise the test.

Now each runs twice, once as noise and once excused as a fault. The one exception holds for both: at the floor with a slice of over 22%, brief stops are noise.
The stops, rounds, load and seeds are unchanged, in the simulator and in the black-box audit. On 6 hosts of 100 Mbps, where the limit is 1 s of a share:

| planted bug | slice | caught by | short by |
| --- | --- | --- | --- |
| none | 10%, 22%, 40% | all pass | |
| A cramped port takes noise for a fault. | 40% | `TestATenantWithOnlyANoisyHost`; `nudge-agent,h0` | 38 s; 1.06 s |
| No port counts as cramped. | 40% | `TestATenantWithOnlyANoisyHost` | 4.0 s |
| A host ignores its brief stops. | 10% | `nudge-agent,excused,h1`; `noisy-host,excused,h1` | 5.9 s; 6.6 s |
| The same. | 40% | the same two | 4.6 s each |

**Verdict: sound.** It gives up the one case that no scheduler can meet without looking at the signal, and adds the reading that each test lacked.
The first two bugs need `-slice 0.4`; without it, `TestBothReadingsOfASuspicionArePaidIfThePortHasRoom` catches the first.
On real processes only `nudge-agent,excused,h1` was run, once, at 40%. It passed.

## Looser than they needed to be, and now restored

| test | what had changed | now |
| --- | --- | --- |
| `TestSnapshotReplacesALongerLog` | The deposed log had become the shorter one. | It is the longer, and the test checks that. |
| `TestRoutineDelaysAreNoStops` | Timers were 2.5 ms late. | 3 ms, as before. |
| `TestAFlowIsOwedNoMoreThanItsOtherPortSays` | The limit of 30 payments was gone. | It is back; there are 18. |
| `TestAHostShrinksItsWindowOnly…` | Any shrinking would do. | The window must shrink to its least. |
| `TestAPausedPeerIsProbedOnce…` | No probe was required, and a sender's shares were not checked. | A receiver must probe. The new `TestATenantsShareMovesFromAPausedPeerToItsHealthyFlow` checks the bytes on both sides. |

Three bugs were planted in the guard against old disks. Ignoring the others' terms and skipping the copy were caught. Leaving the vote unspent passed every test of `replica`,
so `TestAMemberThatReturnsHasSpentItsVoteInTheHorizonsTerm` was added.

## Still looser than they were

- **The audit gives a coflow with a dead host its whole idle time-out to end.** It gave none, since a minute of silence used to fail a coflow. That rule failed healthy coflows
  and [was withdrawn](../decisions/evidence.md), and the promise sets no time. A planner that waits for a silent host for ever is caught by `TestSilenceFailsACoflowOnlyOnceItIsAbandoned`.
- **The audit's `service_rollback` leaves out** a retry's bytes from the moment that its coflow could have completed, and hosts whose readers have gone for good.
- **`TestAReaderThatReportsNoReads…` allows a stall of 800 ms to be shown**, where it allowed 600. That is a gauge of readers that do not read. The limit of 650 ms for one that does is unchanged.
- **`TestAFlowIsOwedNoMore…` allows one more frame**, since turns are paid ahead. It uses 232 bytes of that, in 4.5 MB.
- **A very slow host is looked at after 1 s, not 3 s.** By then a constant delay counts as the path's, which is meant. `TestSlowHosts` still holds such hosts to the promises.
- **A long path takes three slow round trips to show, not two**, and the case of two slow ones far apart is gone.
- **`TestMessagesTakeRoom…` uses a large coflow.** A small one gets 99.8% of the port, over the test's 99.5%, because small coflows may fill more of the 105%.
- **Spark's tests add the plugin's own count of unregistered bytes** to the coordinators', also where there was no outage.

The tests of bundles, backdating and the brake went with their mechanisms. No seed of a fault test changed, but the simulator now runs Raft, so an old seed meets other elections.

One more test was wrong, and has had no second reader. `TestReportPlaysWhatWasObserved` wanted 2 MB simulated in 800 to 1,000 ms from its registration. The simulation rightly repeats how late the real job opened its flow,
and on a loaded machine it gave 1,122 ms. The same limits now count from that opening.

## A third reading

Someone who had written none of those changes then tried each old limit again, and planted bugs where it could not be restored. The item on `service_rollback` had [its own reader](../decisions/bases-and-tails.md).

| test | verdict | planted bugs |
| --- | --- | --- |
| `TestReportPlaysWhatWasObserved` | **The test was right, and the product wrong.** The real job opens its flow within 4 ms. The 150 ms that the test had learnt to subtract was the time until the leader first heard of the flow: an agent reports a young coflow with its next heartbeat, every 200 ms, and `report` allowed for only 100 ms. It now allows for two heartbeats, and the test has its old limits. | A flow that opened 5 s late passed the loosened test. The old allowance now fails a new test in `whatif`. |
| `TestAReaderThatReportsNoReads…` | **Too weak, and tightened:** each flow may get one probe. The 800 ms must stay, since the gauge shows 799.8. | Probing a flow whose bytes wait unread passed the package's quick tests, and is now caught. Also caught: no stall shown, resting readers counted as waiting, and either probe 150 to 200 ms later. |
| Spark's counts | **Restored.** Unregistered bytes are added only in the one check that follows an outage. The six tests that use the check passed, each on one version of Spark, on real processes. | None planted. |
| `TestMessagesTakeRoom…` | **The small coflow is back,** beside the large one, with a limit of 99.9%. It gets 99.8%. | Messages that take no room give 100.05%, and messages without a bound give 10%. Both are caught for both sizes. |
| The audit's idle time-out | Sound: the promise sets no time. | Twice the time-out fails three of the audit's own cases. A planner that waits for ever fails `TestSilenceFailsACoflowOnlyOnceItIsAbandoned`, though not the simulator's long faults. |
| `TestAFlowIsOwedNoMore…` | Sound. The promise has only a lower bound, which is unchanged. | Caught: ignoring the other port (8.9 MB for 4.5), turns of eight frames (4.57 MB), and a margin of 0.9. A deficit that ignores the other port passes, and fails `TestATenantIsNotBehindByMore…`. |
| A very slow host | Sound. At 3 s its window is whole again, as is meant, so that limit cannot come back. | A window that shrinks only by half is caught. |
| A long path | Sound: the fault is seen within 0.44 s, and the promise forgives 1 s. By reading, two slow round trips with no prompt one between them now do count, however far apart; the peer's flows keep their share all the same. | Caught: a wait of 200 ms, a wait of 500 ms, and a prompt round trip that does not reset the wait. |

## A fourth reading

A reader who had written none of the changes for 0.2.0 checked each test and rule of the audit that they touched. To find those that no author had listed,
a script compared the numbers, comparisons and assertions on both sides of every commit's tests. Nothing had to be restored.

### The cap of ready bytes in `tenant_share`

The rule changed for torture seed 1986, so it got the most attention. The old audit capped what a flow accrued by its ready bytes only from the start of its backlog.
A flow that had run ahead, and then kept pace with a slow producer, was owed bytes that it had delivered long before. No scheduler could pay those.

**Verdict: looser than before, and exactly as strict as the promise.** `TestTheShortfallOfPacedFlowsMatchesAPlainSum` follows the promise's words step by step, for every window of 20 random
pairs of flows. The audit agrees to within 0.02 s each time. The old rule fails 9 of the 20, and a rule that forgives a flow's whole lead fails 12.

We also planted a gate that deals only 80% of the slice, and ran 20 seeds of `torture --scale 250` under both rules. Both catch the same one seed, as 4.5 s short under the new rule and 9.1 s under the old.
So `torture` seldom notices a slice that is a little too small, under either rule.

The change to undecided windows is sound too. An edge with a larger share adds one step of that share to the debt, and a whole second of it to what is forgiven.

### What `service_rollback` excuses

**Verdict: stricter than before, and looser than the promise in one documented case.** Each kill that the new rule excuses, the old one excused too.
With both kinds of witness switched off, seed 8 of the first 20 fails by 8.2 s under the new rule, and passes under the old.

The rule still excuses the unreported bytes of a killed receiver if a reader is gone and a sender could not tell either. It then excuses all of that coflow's flows to the host, not only that sender's.
With the excuse removed, 2 of the first 77 seeds fail. Seed 38 is short by 32 bytes. We traced seed 35. A host rebooted while the leader heard nothing, and its senders' agents were restarted within the second,
before they had noticed. That left 80 KB of a flow uncounted, which is the [known limit](../decisions/limits-of-the-promises.md#byte-counts-after-crashes) of a reader that dies with both agents.
Those senders stopped in good order, so they could have saved what they knew of every receiver, and not only of lost ones. That is not built.

| planted bug in the counting | `torture`, of 20 seeds | tests of `host` |
| --- | --- | --- |
| A sender's tail includes bytes that it must send again. | 18 fail | caught |
| Senders relay nothing. | none fails | caught |
| Receipts are ignored. | with the above, 1 fails | caught |
| Saved counts are not restored, not handed on, not repeated to a new leader, or not written when they grow. | not run | each caught |

### Steps of 50 ms on many machines

**Verdict: stricter.** We passed the 41 planted breaches of `service_rollback`, `progress` and `tenant_share` through the condensed record. Steps of 1 s found 37, and steps of 50 ms find 39.
One of the other two makes the run void. The last is a byte that was counted twice: a condensed record has no bytes sent, so a count is compared only with the bytes that were ready.
That was so before, and the guide to auditing now says it.

### The others

| change | verdict |
| --- | --- |
| The tests of spent bytes went with their mechanism. | Sound. Their successors catch all seven bugs above. |
| A tunnel's count must equal its payload, in two tests. | Stricter, and equal. |
| The gap between reports at 1,000 hosts is 300 ms. | Sound. The test states a constant that was changed on purpose. |
| The old limits of `TestReportPlaysWhatWasObserved` and three others are back. | Stricter. |
| `doctor` compares ranges of protocols; a documented command may have both subcommands and flags; two examples fill a message's fields. | Equal or stricter, by reading. |
| Resting readers in the black-box audit sleep instead of sharing a channel. | Equal. The period is the same, and fewer stalls of the machine excuse less. |
| The black-box audit locks a node while it starts. | Stricter, since no connection escapes a cut. The case that had failed, `fan-out`, passed its one run on real processes, at 92% of the floor's limit. |
| Spark's harness waits for its workers; 40 idle connections stand for 24. | Stricter, by reading. Each of the 40 still writes 4,000 bytes. |
| `TestAStarvedConnectionsCountKeepsUp` and two tests of cuts in place got other loads and timings, since they had passed without their fixes. | Sound. Their earlier forms pass on the new code too, in network namespaces, so the changes hid no failure. |
| Not listed: the load gives up a coflow whose connections never open, and sends a header with its payload. | Equal, by reading. The coflow then counts as unfinished, and a run whose finished coflows are short of bytes now fails. |
| Tests were moved, renamed, or left to `make test-all`. | No number or assertion was lost. |

The last outside audit has a harness of its own, whose author relaxed two checks after its first round. We only read those changes. A tunnel that died with its agent is rightly not backlogged.
The check of ports is weaker than the promise: it counts an agent's bytes only as far as programs read them, and calls an excess of up to 3 points void. Its passes therefore do not show 105% exactly. The gates' own records do.

## Reading the new behaviour

The same reader looked for lost data and wrong answers in [the new counts](../decisions/bases-and-tails.md), [the batches of the log](counting-packets.md), [the choice of protocols](../decisions/upgrades.md) and the client's release of a backlog, and found none.
One piece of advice was incomplete: after a finished upgrade, `restore` with the older release is refused until the data directory has been moved aside. The error and the guide now say so.

## A fifth reading

Another independent reader went through release 0.2.0 again.

**The cap of ready bytes in `tenant_share` excuses nothing that the promise does not.** A flow accrues "never more than the bytes that it had ready", and the entitlement is what it accrued in the window.
Bytes that were delivered before a window were not ready in it. Under the new rule a flow that has run ahead is owed exactly what a new flow with the same waiting bytes would be owed.

`TestTenantShare` has three more cases, in which a flow runs 5 MB ahead and is then starved for over a minute. With 1.2 s of its share waiting, from the start or only later, both rules find the breach.
With 0.96 s waiting, the old rule reported 60 s short, and the new one passes.

Torture seeds 500511 (`--scale 250`) and 520130 (`--scale 2500`) were false alarms of the same kind. At `089a240` they are 1.22 and 1.34 s short. The same events under the new rule are 0.24 and 0 s short.

**The replacement of the test of a spoilt byte** differs from the one that [was reviewed](../bugs/tests/a-test-took-good-bytes-for-wrong.md) only in the names of packages and of one type.

**The outside audit** came into `test/audit` with no change to a check, limit, load or fault. It gained build tags, and 45 statements moved from the header of an `if` to the line before it.

## The log and the disks: an independent reader

The bugs' tests in `test/members`, `test/disks` and `internal/consensus` were compared with their originals. No limit, timing, load or seed differs.

| test | verdict |
| --- | --- |
| `TestAnEmptyDiskOfAOnceLoneMemberMakesNoSecondCluster` | **It had come to test nothing, and was replaced.** It skipped itself once a lone member refused an unlisted newcomer. It now lists the newcomers, and runs the old fault with the old timing: with the first configuration put back, and without `roster.json`. With both it fails, which is C21. |
| `TestDamageIsATornWriteOnlyInTheLastFrame` | Stricter. Every old case is still there, with the mark as a crash leaves it. |
| `FuzzOpen` | Equal. Without a salt, its frames still pass the checksum. |
| `TestHorizonFrom`, `TestAJumpOfTheClockExpiresNothing` | Equal: only a call changed. |
| The proxy of `TestALeaderThatCannotReplicateGivesWay` | Equal, and the check that the fault struck is stricter. But that check would fail if a busy machine moved the leadership just before the fault. Such a run shows nothing, so it is now repeated, up to five times. Any other failure ends the test. |

Twelve bugs were planted in the fixes: in the memo, the configured members, the mark, the salt, the search for later frames, a lost end, the lone leader's read, giving way and the votes. Ten were caught.
The two that let a vote count after its window were not, so `TestAVoteCountsOnlyWithinItsWindow` was added, which catches both.

## Identity and security, by an independent reader

The tests of `test/hostile`, `test/scale` and of lives and late calls were compared line by line with the review's originals. No limit, load or timing has changed.

| change | verdict |
| --- | --- |
| `test/hostile` runs its nodes without the race detector, and some of its tests in parallel. | Equal for the limits on memory, which were set without the detector. Races in the nodes under these attacks go unseen. |
| It encodes its frames with `wire.Local`. | Equal. The attacks set the same fields. |
| `TestADeposedLeaderGivesNoTicketForARevokedToken` finds its process before the timer starts. | Equal. |
| Calls of `Lead` name a life. | Equal. Epochs and terms are as they were. |
| The soak runs only if `SOAK` is set, and `TestPollingKeepsThePromises` always. | Stricter: both were skipped by default. |
| Unchanged, but weakened by another fix: `TestAStrangerCannotFillTheLog` passes without its own, since compressed requests are refused. | An uncompressed relative was added, which fails without it. |

## Tunnels and pools

An independent reader compared the review's tests of delivery with their originals. No limit, timing, load or assertion differs.

| test | verdict |
| --- | --- |
| `TestUnreadBytesEndInAResetOnceAnAgentHasRestarted`, `TestResetDuringUploadIsNoCleanEnd`, `TestRestartedExitNeverRepeatsBytes` | Stricter. They had demanded a complete coflow after lost bytes. They now demand a failure with its reason, and keep their other checks. |
| `TestExitDialsOnlyAllowedPorts` | Equal. Its refused connections wrote nothing, but their fate is that of any that did. |
| `TestCurl` | Right to expect a failure, since it kills an agent. But nothing then showed that curl's coflow can complete. `TestOrdinaryClientsAndServersCompleteTheirCoflow` now does. |
| `TestIperf3` | Equal. iperf3 ends with bytes unread, and the test still demands a complete coflow with the full count. |
| `TestBytesAreUnreadUntilTheProgramTakesThem` | Stricter: it demands exact positions. |
| `TestStandingTicketOpensOnlyTunnelsAndNeedsNoCoordinator` | Equal. Its three earlier requests have one byte each, so the offset is right. Without it the agent may read the order after the request, as the documents say. |
| `TestCompleteWhileSomethingDelivers`, `TestFaultsMidShuffle` | Stricter. The audit's new excuse for a failure needs a fault that touched a connection of that coflow while it was open, or within a second. |

The same reader merged the two tests of T21, let tests that mostly wait run in parallel, and made a test's server wait for a port that is still taken. No limit changed.

## The clients, Spark and the commands

An independent reader compared the tests of K1 to K14 with the review's originals.

| change | verdict |
| --- | --- |
| `TestGosCoflowCarriesHTTPS` and the example in docs/tunnels.md call `AcceptBroken` after reading the answer. | **Consent given.** A closing message of TLS 1.3 is encrypted, and looks like two bytes of data, so only the job can say that an unread one is no loss. The rounds, the three ways and the check of the answer are unchanged. `TestGosCoflowTakesARetryOnlyOnTheJobsWord` shows that a break still fails without the word. The guide now says how much the word covers. |
| `TestASharedNameWaits…` takes any `net.Conn`. | Equal. Only a cast is gone; the deadline and the assertions are the same. |
| The other tests of the review gained `Long`, `Parallel`, and `Missing` for `Skip`. | Equal or stricter. No limit, timing or load has changed. |
| `TestTheGoClientsCoflow` lets `Connect` itself report a refusal. | Changed by this reader, so it has had no second one. Under load the reset overtook the dial, and the test panicked. It still wants `target_failed` and a cancelled coflow. |
| The tests of K15 and K16 lost their marks. | They are otherwise unchanged, and pass. |

## Connections in place: an independent reader

The bugs' tests in `internal/agent/inplace` were compared with their originals. No limit, timing, load or seed differs.

| test | verdict |
| --- | --- |
| `TestClosingWithUnreadBytesIsNoAcknowledgement` | Stricter. It demanded only that the coflow stay active, and now demands a failure that names the bytes. |
| `TestAResetInMidTransferFailsItsCoflow` | Right. Its predecessor demanded the completion that T2 forbids. |
| `TestTheFloorNeverInflatesTheCount` | Stricter: the count must be exact. |
| `TestWhatMayNotBeClaimed` | As strict. The old demand stands for a paused agent. For a dead one the documents allow both answers, and each must have its own words. |
| `TestStarvedConnectionsKeepMoving` | As strict. Each subtest has its own cluster, with the old load and limit. Running them one at a time hides no stall: see below. |
| `TestATenantHoldsNoMoreSlotsThanItsLimit` | Equal, and it now runs without a flag. |

A copy of `TestStarvedConnectionsKeepMoving` ran three subtests at once, as before, under the race detector on four cores, and noted when each server first wrote. In 12 subtests the first byte took up to 0.86 s,
but at most 0.66 s from that write. Later waits took up to 0.76 s while a mere sleeper in the test's process was up to 0.38 s late, and at most 0.40 s when it was on time.

The package's tests that hold a delay or a rate to a limit are listed in `timedTests`. `make test-all` now runs them on cores of their own and without the race detector. None of them has changed.

## The tests of streams

An independent reader compared the review's tests of streams with those in `test/streams`, and read each older test that the fixes changed.

| change | verdict |
| --- | --- |
| The tests of waiting flows and of shaped links run the released program, never one with the race detector. | Equal. The review ran them without the detector, and no limit or load has changed. With it, [`089a240` fails in the same way](../bugs/streams/waiting-flows-were-counted-by-coflow.md), control and all. |
| The test of a huge offset builds its frames with `wire.Local`. | Stricter, since the old frames were refused for their protocol. Without the fix the other tenant's flow moves 0 bytes. |
| `TestManyWaitingFlowsStayWithinTheBudget` adds idle flows until windows are reclaimed. | Sound. The bound is the same, and more flows must now fit within it. |
| A simulated writer learns of its reader at `Resume`, not 250 ms after its first byte. | Sound. It follows the agent, which lets no byte leave before that. |
| The pinned samples have a reader and a tenant. | Equal. |

## Shares and the idle time-out: an independent reader

The ported tests of G1 to G8 and of N1 to N11 differ from the review's only in names and in their marks. No limit, timing, load or seed has changed.

**`TestSmallShufflesPassLargeOnesOnHostsThatAreSlowerThanTheirPorts`, [from 16 seeds and 17 to 64 seeds and 19](../bugs/tests/a-limit-on-slow-hosts-was-a-coin-toss.md): the old test was wrong, and the new one is sound.** We ran seeds 1 to 256 on each of these:

| code | mean | groups of 16 within the old limit | seeds 1 to 64 |
| --- | --- | --- | --- |
| `089a240` | 18.2 | 2 of 16 | 17.0 |
| before the fixes | 18.3 | 3 of 16 | 17.9 |
| with them | 18.4 | 1 of 16 | 18.1 |
| with them, and a brake that bears three times the queue | 21.2 | 0 of 16 | 20.8 |

So the old limit failed its own code on most seeds, and the fixes have changed the figure by 1%, give or take 1.2%. The planted brake fails the new limit in all four groups of 64.
The limit still suits only these seeds, which are a little easier than most: three of the nine other groups of 64 on sound code came to between 19.0 and 19.2. Neither test can tell a loss of under 5% from noise.

## A second reading of the readers' own changes

Another independent reader read the changes that the readers above made to existing tests, and ran nothing. None repeats a failure until it passes.

| change | verdict |
| --- | --- |
| The two tests of a move that dies with its agent were merged. | **Weaker:** the coflow might stay active, and the move without an offset was gone. The stricter test is back, unchanged. |
| `timedTests` and `make test-faults`. | Every test still runs, with its limits. But 21 tests of connections in place now run on cores of their own and without the race detector, which is a lighter load. |
| The test of a founder's empty disk no longer skips; `TestATenantsLife` revokes twice. | Stricter. |
| The test of a path that drops large packets repeats a run whose fault struck nothing. | As strict. A failed assertion is final, and five misses fail. |
| `TestTheGoClientsCoflow`; the list of a report's fields. | As strict. |
| Ten tests of tunnels run in parallel, eight at most, and wait for a port that is taken. | As strict. The load differs, and no limit. |

## IDs from the clock, and proofs of growth: an independent reader

| change | verdict |
| --- | --- |
| `TestListPagesThroughEverything`, `TestTenantsCannotTouchEachOther`, `TestTheCoflowCommands` and `TestATenantLearnsNothingOfAnothers` no longer take the first ID for 1. | As strict. Each still checks the exact IDs. |
| `TestAClusterThatRepeatsItsIDs…` became `TestAClusterWithNoNotes…`. | **Weaker:** no test then gave two lives one ID, which a clock that is set back can still do. `TestAnIDThatTwoLivesShareTakesNothingFromTheFirst` in `internal/agent` does so again, and fails if an agent keeps its acknowledgements. |
| `regainDisks` was split, and `awaitSaved` matches the field. | The same steps and limits. Stricter. |
| C20's test also checks that the restart is refused. | Stricter. |
| The tests of C21, D8, X22, K24, K25 and S25 lost their marks. | Otherwise unchanged. C21's passes since a client of the test has seen the grown cluster, and a copy without that client shows the limit. |

This reader made two changes. `TestAnOldDiskRepeatsNoID` removes the file `formed`, so that it still depends on the leader's clock alone. The test of an earlier build's directory also runs on one of protocol 8.

## The ledger in memory: an independent reader

| change | verdict |
| --- | --- |
| The simulator's audit accepts a lost record as a cause of failure. | **A true cause, but too wide.** Any entrance's fault excused a reason that blamed another host. A reboot *before* the registration counted with no failover, and a lost disk counted on real processes, where it loses no record. All three are closed. What is left of the wider window is N52, an open bug that the audit now names. |
| Four tests of the planner's old rule are replaced. | Stricter against a false `complete`. Three cases that had to complete must now fail, since the old rule guessed (T22); that cost is A18. |
| A server closes in `TestAConnectionThatLosesNothingFailsNothing`. | The old case was wrong: that server could still write bytes that are lost. A new test has both outcomes. |
| `TestNoClockHidesALostUpload` reboots too. | Stricter. Without that the ledger survives, and no clock is consulted. |
| Simulated wipes and rewinds lose the ledger, and so do injected reboots. | Harsher than the product's case. Only tests of real processes cover a wipe that keeps it. |

## The survivor and the owners of ports: an independent reader

| change | verdict |
| --- | --- |
| The marks of T21, T43, T44 and A20 were removed, and most became `t.Parallel()`. | As strict. No limit, timing or load has changed. |
| The tunnels' testbed has a second tenant. | As strict. It is idle unless a test uses it. |
| `TestBadRequestsAreRefused` expects the next ID, and not 2. | As strict. |
| The report's pinned sample was made anew. | Sound, since its protocol is not released. |
| `TestAPoolMovesNoConnectionToATenantThatItHasNotOpenedOneFor` expects `stale`, and not `bad_request` (K28). | As strict. |
| `TestAnotherUserFailsNoCoflow` passed only with all of root's capabilities. | **It hid T114.** This reader has it run with the unit's, and on a loopback interface of its own. Its steps are unchanged. |
| The case `stopped` of `TestWithoutItsSurvivorAPoolCastsDoubtOnItsHost` is unchanged, but its survivor is now woken. | `TestWhatAStuckSurvivorWritesLateIsNeverRead` covers the path that it took. |

## The list of bounds: an independent reader

We read [the list](../../docs/reference/bounds.md) against every call that listens, every method of the API, every kind of local and peer frame, every pool, and the code that was added after `1262573`.
**No listener or kind of request was missing, and the figures that we compared are those of the code.** The list lacked the ledger and the file of acknowledgements, head starts, the kernel's table of callers,
the remembered calls and the cost of a proof of growth. All were bounded, and now have their lines. We did not attack each older bound again.

Four bounds let one tenant hurt another, and are mended: [X70 and X71](../bugs/security/one-tenants-acknowledgements-slowed-the-others.md), [X73](../bugs/security/narrow-coflows-held-up-other-tenants-links.md) and [X74](../bugs/security/any-user-could-fill-the-ledgers-place.md).
One is still too wide: a tenant can cause N31 on purpose, with trickling flows ([since mended](../bugs/counts/one-tenant-could-flood-the-leader-with-marks.md)). The wait of X13 holds up no other tenant, but [could be switched off](../bugs/security/a-tenant-could-make-the-leader-pass-for-slow.md).
A41 and A45 hold, and the fix of A42 had caused [A48](../bugs/security/an-expired-ticket-held-up-its-client.md).

| change | verdict |
| --- | --- |
| `TestALargeClustersLeaderKeepsToItsMemory`, cut from 4 to 2.6 million flows after it had failed | The test was wrong, but the cut hid half of the rule. With 4 million flows, 400 to 830 MB were live, and the leader took 700 to 1,190 MB. The documents promise 900 MB only up to 450 MB live, and twice the live data beyond that. The load is back at 4 million. The first 2.6 million must keep to 900 MB, and all to that rule. With `GOGC=300`, as before the fix, one run took 838 MB at the lighter load, which would have passed, and 1,249 MB with 373 MB live, which fails. |
| `TestATenantWithTooManyFlowsLosesOnlyItsLargestCoflows` | As strict. It has the same thousand flows, in bytes. |
| `TestDecodingLeavesNothingOfTheLastMessage` | Stricter by each new list. |
| The tests of X13, X25, A42 and A48 | Only their marks are gone. |
| Our own: the two tests of X55, `TestCoflowsGetTurnsInRotation`, and the pinned report | Ported to lists of tenants, with the same limits. Nobody else has read these changes. |

## Counts as marks: an independent reader

| change | verdict |
| --- | --- |
| The marks of N2, N5 and A10 were removed, and A10's steps became `harmBothEnds`. | As strict. No limit, timing or load has changed. |
| The simulator's audit has one excuse in place of the old ones, and checks final sizes. Two of `TestServiceRollback`'s excused cases are breaches. | Stricter. The excuse also covers a loss of power, which is an open bug (N32) and no limit. |
| The planner's tests report marks where they reported sums. | As strict. They expect the same counts. |
| `TestBytesThatDieWithTheirAgentCountOnceAtEachEnd` no longer checks that only handed bytes count. | Rightly so: the promise bounds a count by what was sent. Each end must still show exactly the size. |
| The tests of tails, relayed counts and lists of receipts are gone. | So is their code. Those of readers alone, senders alone, saved counts, bounds and backlogs have successors. |
| The forged receipt claims a greater size, and not another agent. | As strict. A receipt has nothing else left to forge. |

This reader renewed the unreleased pinned samples of marks and checkpoints, and made the synthetic agents of `bench control` keep to their leases' budget for marks, as real ones do.

## Head starts and naps: an independent reader

| change | verdict |
| --- | --- |
| The two tests of G8 lost their marks. | As strict. They differ from the review's only in names. With the service of new flows turned off, `TestTheShareOfFlowsOfAnyLifetime` fails. |
| The two tests of T10 lost their marks, and joined `timedTests`. | The same limits and loads. Like the other timed tests, they now run without the race detector. |
| `headlines.golden` was renewed for G8, and again for G25. | It records figures, and sets no limit. |

## The last readers' own changes: another independent reader

None of these changes a seed, or repeats a failure until it passes.

| change | verdict |
| --- | --- |
| `TestAnOldDiskRepeatsNoID` removes `formed`. | As strict as before C42. It fails if a leader counts on from its log. |
| An earlier build's directory, also of protocol 8. | Stricter. The old case is unchanged. |
| The tests of proofs no longer move the leadership first. | Sound. Those of C40 and C41 still fail without their fixes. |
| `TestALargeClustersLeaderKeepsToItsMemory` | Stricter than the cut test, with the first load again. **It is weaker than its first form**, which allowed 900 MB for all 4 million flows. That form asked for more than [the documents](../../docs/operations.md) do: one and a half times the live data and a third more is twice. But that rule came with the fix. |
| The two tests of X55; `TestCoflowsGetTurnsInRotation` | As strict, with the same limits. The planner's has more steps. |
| The pinned report; the list in `TestDecodingLeavesNothingOfTheLastMessage`; A48's mark; two helpers that were extracted. | As strict or stricter. |
| `TestAnotherUserFailsNoCoflow` | Stricter. It has the same steps, and fewer capabilities. |
| The case `stopped`, and `TestWhatAStuckSurvivorWritesLateIsNeverRead` | Sound. Only the unit test now has a survivor that stays stuck. |
| The audit's excuse for a lost record | Stricter. The blamed host must be an entrance that lost its memory, and the wide window needs a lost leader. |

The tests of T100, T102, T117, N50, N51 and C43 also fail with their fixes taken out. This reader only added cases, and moved the body of `TestHowAPythonBlockEnds` into a function.

## The simulator's audit and its jobs (A30), by an independent reader

| change | verdict |
| --- | --- |
| `tenant_share` follows live changes. | Stricter. Until a host has had a leader for a second, either value may rightly be in force there. An agent that ignored a raised capacity was caught in 1 of 4 seeds. One that ignored a raised slice or a weight was caught in none of 6 and 5, so only the planted records vouch for those. |
| `progress` and `tenant_share` are suspended under another policy. | Fair, since the promises are those of one policy. An agent that never switched back was caught in 4 of 4 seeds. A host that is cut off is excused even if it never ran the other policy. |
| The limits of ports follow a live change of the slice. | **Weaker:** each change began the windows afresh, and an agent that ignored a lower slice passed. [Both are mended](../bugs/tests/the-audit-looked-away-at-changes-and-tunnels.md). |
| Releases are summed against a lowered capacity after 200 ms; slow hosts and paths excuse no late credit; `--outside` excuses only measured time. | Stricter. |
| Real tunnels had a second to be read. | **Weaker than the promise,** and removed. |
| Jobs of the newer seeds may run 16 times, and jobs stop looking up a coflow a minute after its end. | As strict as the promises, which do not say that a job finishes. Each failure still needs a cause. |
| Both `TestSlowHosts` go from a slice of 22% to 25%. | Stricter. The black-box one is not part of CI. At 25%, four of its cases passed on real processes. But `nudge-agent,excused` fell short of a share by 1 to 10 s in four of six runs in which two or four clusters shared five cores. |
| The tests of `health` got new arguments. | As strict. |

## The outside audit's harness: a second reader

This reader had written none of the harness or the product, and read all changes to `test/audit` since `1262573`.

| change | verdict |
| --- | --- |
| A19: a server that never saw a pooled client's key is given up. | Sound as to the hang. **But it left a gap**, as the older rule for clients that push did: nothing then judged whether the coflow had completed. That is [closed](../bugs/tests/the-audit-overlooked-a-connection-that-delivered-nothing.md). |
| A21: a wait also ends at the recorded death of the writer's agent. | Sound. It applies only if the writer had left and the reader ended in an error, as the rule beside it does. |
| Reboots empty `/dev/shm` and kill the survivor; wrong clocks; old disks. | Stricter. Wrong clocks excuse nothing, and old disks only what an empty disk did. |
| The exception `record-lost` | **It weakens a check, and was too wide.** It excused coflows that were registered up to a second after the reboot, which hid some of N52 and N60, and no planted defect guarded it. See below. |
| `TestSmallCoflowsMoveWhileAHostDialsAllOthers` (A45) | With the turns taken out it failed 5 runs of 5, by 2.6 to 6.5 s. With them it passed 4 of 4, at 0.15 s or less. **Its guard was wider than the promise:** one stall of 101 ms made any wait pass. Now stalls are subtracted, and the run is skipped as void if they exceed 5% of it. |

The test of A45 still passes a wait of over a second if the small coflows overtake the wide one. The promise grants no such thing, so the test guards the fix, and is no evidence for `progress`.

**What `record-lost` still excuses.** The blamed host must have rebooted, the seal must name it or no host, and the coflow must be older than that host's next agent, give or take 50 ms.
We accept that no system could do better there, on two conditions of this one: a ticket opens tunnels with no leader, and a disk may come back old. A leader cannot then tell a host that was down from one that was cut off, took a connection, and forgot it.
The price is high: 24 to 140 sound coflows fail in each random run. Of 125 in two earlier runs, 101 had no connection at that host, and 98 were registered after the reboot had begun. So the verdict on the promises stays "broken", as A18.

This reader's own changes await another: that narrower exception and its three planted defects, the check of A74, the mend of [A49](../bugs/tests/the-audits-server-never-read-a-request.md), and the guard of A45's test. All but A49's only make a check stricter.

## A test of a final count

`TestAFinalCountWaitsForAnExitWhoseEntranceHasLostItsMarks` (N34) told of a new leader, but admitted its coflow as if that leader had registered it. Two other tests require such a coflow to complete at once.
It now inherits the coflow, and passes with or without [the fix](../bugs/counts/a-final-count-lacked-a-tunnel.md). The new tests are stricter, since their exit never reports.

## A test of a sender's delay

`TestASenderReportsADeliveryOnlyIfItsCoflowLingers` required the half second that [was a bug](../bugs/counts/a-sender-kept-a-delivery-to-itself.md). As `TestASenderReportsADeliveryWithItsNextReport` it requires the acknowledgement within a heartbeat,
and still that it causes no report of its own, and is dropped if the coflow ends first. The synthetic agents of `bench control` follow suit, which adds to their load.

## An independent reader, of the changes to counts

| change | verdict |
| --- | --- |
| N34's test inherits its coflow. | Right for its story of a new leader, but it no longer shows anything of the fix. The three new tests do, and fail without it. The old test also stood for a case that is left, which had no test or row: that is now N74. |
| The test of a sender's delay. | As strict. It requires the acknowledgement after 220 ms in place of 700, and fails if that is held back. The delay after a full report has a new test. |
| The synthetic agents report senders' acknowledgements at once. | Faithful, and a heavier load. |
| The simulator syncs marks and acknowledgements every 250 ms, also under a leader. | As the agent does on a sound disk. A simulated power cut now loses less, and no check was changed for it. Slow syncs are not simulated. |
| `headlines.golden`, and the pinned samples. | No figure moves by over 2%. The samples were only added to. |

## A last reader, of the changes up to `a4e0ee0`

This reader had written none of them.

| change | verdict |
| --- | --- |
| T90's test asked for half of the share where it had asked for five-sixths, and no longer checked progress (`680f3dc`). | **Weaker, and made after the test had failed.** It has been undone, and [the system mended](../bugs/in-place/large-probes-starved-other-tenants.md). |
| A63's excuse, for an entrance that has forgotten a connection. | **Too wide.** It covered a whole pause, though the simulator starts the agent within 0.7 s. |
| The second reader's changes to the outside audit's harness (`aa7f540`, `8917b87`, `5bdcb1b`). | Sound. A45's test remains no evidence for `progress`. |
| The lighter workload that came with N31's fix (`36fbb74`). | Justified. But the synthetic agents do not send the marks that follow a fault. |
| The tests that changed with N52 and T118. | As strict, or stricter. |

## The simulator's audit: an agent's start, and a handover's end

An independent reader has [checked these changes](#seals-of-flows-the-scheduler-and-the-simulators-audit-an-independent-reader). No existing test has changed with them, but for one more seed.

| change | effect |
| --- | --- |
| [A63](../bugs/tests/a-pause-excused-a-lost-record-for-too-long.md): a lost record is excused until the next agent's recorded start. | Narrower by up to a whole pause. Wider by up to 0.7 s where an agent really started that late without a pause. |
| [A80](../bugs/tests/a-handover-was-on-the-record-too-early.md): the end of a handover is on the record. | Wider by the handover's length, which was 20 ms in the seed that showed it. |
| [A81](../bugs/tests/simulated-registrations-bore-no-clocks.md): simulated registrations bear the members' clock. | No check has changed. The simulator now runs N60's fix, and no longer the case of a leader whose machine has rebooted. |
| [A82](../bugs/tests/the-audit-counted-an-idle-time-from-a-late-answer.md): a coflow can be idle from when its first flow opened. | Wider by the time for which its flows ran on a provisional ticket. |

Their author had written none of the fixes of G25, G37, G50 and G51, and tried to break them.

| fix | verdict |
| --- | --- |
| G25 | It held in nearly all random runs with a slice of up to 25%. **Broken** at the floor with a wider one ([G64](../bugs/scheduling/naps-diluted-a-wide-slice-at-the-floor.md)), and by readers that nap together (G65, open). |
| G37 | **Broken** by a coflow's flows that cannot move ([G61](../bugs/scheduling/a-flow-that-could-not-move-passed-the-meter.md)). |
| G50 | Its own case held. It had a relative ([G62](../bugs/scheduling/a-reservation-came-before-its-reader.md)). |
| G51 | **Broken** by a tenant with many flows ([G66](../bugs/scheduling/a-few-flows-kept-a-tenant-waiting.md)). |

No raise of a weight, the slice or a capacity went unpaid in 230 random runs with live changes. `torture` is weak on weights because a heavy tenant pushes the others over their allowances, and so is served without the slice.
`TestAShareThatIsRaisedLiveIsPaid` keeps its victim squeezed. It caught each of four planted agents that ignored a raise, by 42 to 59 s of a share.

## Reboots, restores and clocks: an independent reader

This reader had written none of the fixes.

| change | verdict |
| --- | --- |
| The planner's harness commits datings, and passes them on at a failover. | As strict. It does what the coordinator does. |
| N60's test has the coflow's age as input, and its old body is N81's. | Sound, since the old body still runs. Neither covered a second machine, which `test/clocks` now does. |
| N61's test and `TestALeadersWordForANewHostOutlivesIt` use `join`. | As strict. |
| `TestALeaderVouchesOnlyForAHostsFirstAgent` lost its case of a first term. | As strict: a first term's hosts are marked like any others. `TestALeaderThatCannotCommitGivesANewHostNoLease` covers those. |
| The registry's fixtures have the new fields, and A47's test lost its mark. | As strict, or stricter. |

| fix | verdict |
| --- | --- |
| N60 | **Broken** by a paused machine ([N84](../bugs/endings/a-paused-machine-made-a-coflow-younger.md)), and by an agent's time namespace ([N85](../bugs/endings/a-time-namespace-made-a-ledger-older.md)). |
| N61 | **Broken** in a narrow case ([N90](../bugs/endings/a-leader-vouched-for-a-host-with-a-past.md)). |
| N80 | Held, also with a backup of `a4e0ee0`. |
| N83 | Held. |
| N88 | Held. It had a relative ([N89](../bugs/endings/a-deposed-leader-dated-its-successors-coflow.md)). |
| A47 | **Broken**: it revived expired tickets ([N86](../bugs/security/an-old-coflow-kept-expired-tickets-alive.md)) and revoked ones ([N87](../bugs/security/a-jump-revived-a-revoked-ticket.md)). |

With N84's fix, the planner's two tests of N60 give the age through `SetAges` and not `Admit`, with the same ages and outcomes.

## The coordinator's bounds (an independent reader)

| change | verdict |
| --- | --- |
| X88: the tunnel tests' `stall` repeats until orders wait unread. | Stricter. Its first round is the old one, and no limit or assertion has changed. |
| The new tests of X80, X81 and X87. | Each fails with its fix taken out. |
| X86's fix. | It bounds the processor's time. But it was **broken** as a defence of new connections ([X90](../bugs/security/a-strangers-hellos-kept-members-apart.md)). 2,000 honest clients are back 4 s after a restart of a member with one thread. |
| X87's fix. | **Broken** by calls on connections that are closed ([X91](../bugs/security/closed-connections-left-a-debt-of-calls.md)). |

## The blocks and commands (K40 to K52): an independent reader

No existing test changed with these fixes. R33's test lost only its mark. The tests of K40 and K42 to K48 each fail with the code from before them.

| fix | verdict |
| --- | --- |
| K40 | It held for links, loops, devices and descriptors. A dash was a relative ([K67](../bugs/clients/a-backup-took-a-dash-for-a-file.md)). |
| K42 | It held. A `Conn` still has every method of a `*net.TCPConn`, which a test now checks. |
| K43 | **Broken** in Go by a copy from any other source ([K64](../bugs/clients/a-copy-outlasted-its-go-job.md)). |
| K44 | It held, but reset too much ([K65](../bugs/clients/a-refused-buffer-reset-a-socket.md)). |
| K45 | **Broken** by a duplicate under TLS ([K63](../bugs/clients/a-duplicate-ended-a-failed-jobs-tls.md)). |
| K46 to K48 | They held on Python 3.9 to 3.13. The older watch on asyncio's writer did not, from 3.12 on ([K62](../bugs/clients/many-small-writes-of-asyncio-ended-cleanly.md)). |
| K41, K49 to K52 | No fault, by reading only. |

Ordinary jobs with `http.client`, `requests`, threads, non-blocking sockets and asyncio ran without a needless reset.
The reader gave K43's Go test a third source, and left the rest of that test as it was.

## N72's fix, read by someone who had not written it

| question | verdict |
| --- | --- |
| Can a coflow hang? | No. The wait ends after 10 s, and begins again only with a retry of its own or a new leader. |
| Can another tenant delay it? | Not through its rate. Since N96's fix it can by filling a host's reports, for as long as the marks that are ahead take. |
| Are ordinary shuffles slower? | No, unless a host has marks of that coflow left over. Acknowledgements replace those of finished flows. A coflow that did wait lost up to a second more, which is mended. |
| Is the count whole? | **No**: not for marks that did not fit a report ([N96](../bugs/counts/a-final-count-lacked-marks-that-did-not-fit.md), mended). |
| Can an unproved size of 0 overtake its mark? | **Yes**, and the mark is ignored once a checkpoint has passed (N95, open). A sender that is cut off does the same without any rate. |

## With the copy of acknowledgements in memory

An independent reader has checked these: see below.

| change | why |
| --- | --- |
| `TestACountSurvivesTwoLostDisks`, and the exiting reader of `TestASuccessSurvivesTwoLostDisks`, lost their marks. | They pass with the same faults. Marked twins reboot the hosts too. |
| `TestACountSurvivesAPowerCut` also empties the host's memory. | A real loss of power does. Its old body passes, and is `TestACountSurvivesItsDisksPowerCut`. |
| Three tests' helpers in `agent` that remove or spoil the file `acks` also remove its copy, and so does N34's test on real processes. | The copy would otherwise stand in for what they test. For the same reason three stories of wiped disks in `test/blackbox` have twins that reboot. |

## Pools: an independent reader

| change | verdict |
| --- | --- |
| The marks of T118's, R33's and A70's tests were removed. | As strict. But with the larger socket, the move in `TestASealDoesNotOvertakeAMoveToANewTenantThatIsStillInItsOwnersSocket` reaches the agent's, as does that in `TestAMoveThatIsStillInItsOwnersSocketIsNotMissed`. The two tests in `scout_linux_test.go` cover what they did. |
| `TestAPoolThatHidesItsOrdersHoldsUpNoSealAndLosesNoMove` sends more, since it had failed. | Sound: its checks and limits are the same, and a move that the agent can see rightly makes its tenant wait. That this was the cause is inferred. The earlier form passed 18 times for the reader. |
| `TestAParkInACutHidesNoLoss` closed the server after 20 s, since it had failed. | **Weaker:** it would have passed a coflow that hangs. The reader took that out. The test now waits for a failed dial before it parks, and ignores a write that the reset has overtaken. |
| A71's test bears the mark T131. | Its body is the same. So A71 is mended only for an owner that parks within a second, and the rest is an open bug, and no limit. |

| fix | verdict |
| --- | --- |
| A70 | Its accounts held in 240 random runs of writes, reads, moves, cancellations, cuts and kills. Leaving failed flows to the tallies was **broken** ([T134](../bugs/endings/an-exit-did-not-show-that-a-connection-had-begun.md)). |
| A71, A85 | They held in the same runs. |
| T118 | No move was missed, but [a flood held up all seals](../bugs/endings/a-flood-of-orders-held-up-all-seals.md) (T136). |
| R33, T132 | Read, and no fault found. |

## Large probes and pinned programs

An independent reader checked these, and tried to break the fixes of T90, T92, T150, T151, T153 and A72.

| change | verdict |
| --- | --- |
| T90's test, `TestACrowdOfProbesStarvesNoOtherTenant`, is restored. | As strict. It and its helpers are the same, line for line, as before `680f3dc`. |
| T91's test has another tenant's coflow beside the crowd. | Stricter: it watches one more coflow. |
| T92's test has lost its mark. | Stricter. Its load and limit are unchanged. |

T90's fix let a wide slice overfill a port ([T154](../bugs/in-place/a-wide-slice-took-the-room-of-a-burst.md)), and does not pay all of such a slice beside a crowd with jumbo frames (T155, open).
A72's fix held for an ordinary user with the unit's three capabilities: with another build's programs, after the previous release and its `in-place remove`, with other or remade interfaces, with pins that root had made, and after a kill while loading.

## Seals of flows, the scheduler and the simulator's audit: an independent reader

This reader had written none of them, and took out each fix to see its test fail.

| change | verdict |
| --- | --- |
| K60 | It held for tunnels and pools. An idle port, an empty pool and a parked connection fail nothing. **Broken** in place ([K80](../bugs/clients/a-seal-of-flows-hid-lost-bytes-in-place.md)). |
| K62, K63 | No fault found. Their tests pass on Python 3.13, and fail there on the old code. |
| K64 | **Broken** by a job that closes its connection ([K81](../bugs/clients/a-close-hid-a-copy-that-outlasted-its-job.md)). Its test gained a source, and is stricter. |
| G60, G66 | Sound by reading. The flood at a slow host passed on three more seeds, at most 0.52 s short. |
| G61, G64 | They held on four more seeds each. |
| G62 | Sound, but its test had come to pass without it ([G80](../bugs/tests/a-test-of-a-reservation-had-lost-its-full-port.md)). A last reader has checked the mended test. |
| A63 | As strict as the rule, which goes by the agent's real start. |
| A80 | Sound. The handover's beginning stays on the record, so `service_rollback` is checked against both moments. |
| A81 | No check has changed. The audit still excuses N81, which is an open bug, though the simulator now meets it less often. |
| A82 | Sound by reading. A coflow's idle time can begin no earlier than its first flow or call. |
| `TestHarshRunsWithExtras` | It has only gained a seed. |

## A narrower `size-lost`

Since N34's fix, the outside audit excuses a short final count only for a connection whose entrance lost its disk and whose exit was away, and never for a stream.
Whatever the new rule excuses, the old one did. Nine kept records were judged again, and none gained a violation. An independent reader of the runs made the change, and a last reader has checked it.

## X90's and X91's fixes, read by someone who had not written them

| question | verdict |
| --- | --- |
| Can the listener leak or hang? | No, by reading. Its three users close the wrapper, which closes what it holds and what arrives meanwhile. Every turn ends by a timer, and each one that is passed on wakes the listener. |
| Do honest callers of one address suffer? | They get the full pace, in order. Beyond about 5,000 at once the rest are closed, and must dial again. Beside a stranger of that address they wait (X92). |
| Can a stranger's call still leave a debt? | No. Only one call at a time is charged. A call whose connection is closed goes on unpaced, but is that connection's last. |
| Do the tests fail without the fixes? | Yes. With one queue for all addresses, an honest hello waits 0.8 s. With nothing held back, a crowd from one machine is refused. With the old charge, the debt is over 8 minutes, and with no end to an evicted call, its test does not finish in time. |

X93's test has lost its mark, and shares its last lines with X100's. Its load, timing and limit are the same.

## Reboots and clocks again (N84 to N90): a second independent reader

| change | verdict |
| --- | --- |
| The planner's two tests of N60 give their ages through `SetAges`. | As strict: the same ages and outcomes. |
| `postpone_test.go` passes a lag of 0, and the lease's pinned sample has the new field. | As strict. |
| The node script of `test/clocks` can start a time namespace. | As strict. Without the new files it runs what it ran before. |
| `hangDisk` serves the tests of a hung and of a slow disk (A100). | As strict. The pipe hangs from the same moment, until the flows have ended or for the same 400 ms. No assertion has changed. |

N84 to N88 and N90 held, by reading and by their tests. N89 had a relative ([N101](../bugs/endings/a-late-registration-dated-a-ledger.md)), and N84 had two older ones ([N100](../bugs/endings/a-paused-leader-took-a-ledger-for-older.md), [N102](../bugs/endings/drift-made-a-ledger-older.md)).
With N101's fix, the registration in N89's test bears the leader's clock, as a real one does. Its cases and outcomes are the same.

## The copy of acknowledgements, and an exit's accounts: an independent reader

| change | verdict |
| --- | --- |
| The tests of A73, N30 and N32 were split into a story with a reboot and one without. | As strict. Each old story runs with the same faults and limits, now unmarked, and the marked one is harsher. |
| Three helpers in `agent`, and N34's test, also remove the copy. | Sound: their checks are the same, and would otherwise pass for the wrong reason. Other tests that empty a disk and do not reboot now lean on the copy too. |
| The tests of T133, A86 and A87 lost their marks. | As strict, and A86's has gained a check. |

| fix | verdict |
| --- | --- |
| T133, A87 | They held for 2,160 random tunnels and pooled connections on real processes, whose programs wrote, read, closed, parked and moved around a cut. The exit's agent was killed, stopped, paused or wiped, its survivor paused, or both agents killed. Of 2,550 coflows 1,240 completed, none with a byte unread. 283 failed although all had been read. |
| A86 | Read, and no fault found. |
| A73, N30 | Read for other clusters, lives and users, restores and torn copies, and no fault found. Their test in `agent` fails without the copy. |
| N96 | Read, and no fault found. Its test in `host` fails without it. |

## T134 to T136: an independent reader

| change | verdict |
| --- | --- |
| `TestAParkInACutHidesNoLoss` waits for a failed dial, and ignores a write's error. | As strict as at first, and it would no longer pass a hang. A write fails only after a reset, and the coflow must then fail all the same. |
| `TestAnExitsDeathInACutHidesNoLossOfAPooledConnection` closed the client after 10 s. | **Weaker** than it should be, in the same way: all six cases would have passed a hang. The reader gave it the same mend, which a last reader has checked. |

| fix | verdict |
| --- | --- |
| T134 | Held on reading. Plain tunnels and later bindings show the exit a tally that counts them as begun. |
| T135 | **Broken** by a failover ([T140](../bugs/endings/a-removal-passed-for-an-answer.md)), and it failed sound coflows ([T141](../bugs/endings/a-refused-connection-failed-a-coflow-at-a-removal.md)). |
| T136 | Held on reading. Spark has a few orders under way for each connection, and a skipped search can miss only a move that will be refused. |

## The last changes: an independent reader

| change | verdict |
| --- | --- |
| G62's test fills its port with arrivals (G80). | Stricter: the same second and the same assertions, and one more. It fails without G62's fix. |
| The registration in N89's test bears the leader's clock. | As strict. It still fails without N89's fix. |
| `TestATenantsValidCallsDeposeNoLeader` ends in a helper. | Stricter, since it has lost its mark. Its load, its three seconds and its check are the same. |
| Tests pass 0 for `KeepRoom`'s new argument. | As strict: 0 gives the old rule. They say nothing of room that is certain. |
| `size-lost` is narrower. | Stricter. Its window is the old one for connections, and each case that it excuses was excused before. |
| K43's Go test has a third source. | Stricter. |
| `TestAnExitsDeathInACutHidesNoLossOfAPooledConnection` waits for a failed dial, and ignores a write's error. | Stricter: every case must end in a loss, with no help. |
| `TestWhichCopiesOfAcknowledgementsAnAgentTakes` counts acknowledgements, and not their bytes (A101). A further reader checked this one. | As strict for what it tests. The old check also caught, by accident, a restore that zeroed the writers' numbers. It failed by chance because a writer's varint is shorter once in 128. |
| All other lines that tests have lost since `a4e0ee0`. | Each is covered above, or is a removed mark, a helper that has moved, or a table that has gained a case. Nothing needed restoring. |

| fix | verdict |
| --- | --- |
| K81 | **Incomplete** if the server ends its answer early ([R40](../bugs/clients/a-copy-ended-cleanly-after-an-early-answer.md), which is older than that fix, and mended since). |
| K80, N100 to N102, N104 | No new fault, by reading. |
| T154 | No hang. In the gate alone, with three quarters of a port certain for ever, a slice of 10% is paid and probes go on. One of 40% gets about half, which is T155. |
| X93 | Nothing under a turn waits for the log, the network or an issuer. The tests of `coordinator` pass with a single turn for each caller, and none was held for over 50 ms. |

## Cuts that are in force when their call returns: an independent reader

| change | verdict |
| --- | --- |
| `Inject` and `CutLinks` in `internal/lab/cluster` wait until the nodes have taken the fault up ([A130](../bugs/tests/tests-ran-ahead-of-their-cuts.md)). No test's text, limit or sleep has changed. | No test is weaker. Two benchmarks may read up to 2 ms shorter. |

## Changes that came with protocol 11: independent testers

| change | verdict |
| --- | --- |
| The test of removing a host expects a strict coflow to have failed, where it expected it to be active. | As strict. |
| The test of steering expects a replaced host to have a new number. | As strict. |
| `TestASealWaitsForNoRemovedHost`, `TestAnUnprovedSizeHidesNoLateMark`, and the test of a tunnel's final count. | As strict. |
| A91's test, and K100's, whose timing has changed. | As strict. |
| The tests of X94, X95, N73 and A90. | Stricter: they have only lost their marks. |
| The new tests of T105 and A89 are marked as failing only sometimes. | Such a mark cannot fail CI once the bug is mended. |
| The new tests of T200 and T201. | They assert nothing in a run in which the late write is refused. |

## A wait beside a sleep: an independent reader

| change | verdict |
| --- | --- |
| `TestBytesThatFollowAServersCloseBelongToTheirCoflow` gave the entrance 500 ms to hear of its server's close (A150). Without that sleep, as on a machine that stalls, a park came first and the client waited two minutes for a reset. The test now waits until the entrance's metrics show its flow as finished. Its cases and checks are the same. | **A little weaker, so the sleep is back,** after the wait. Both forms failed when the entrance ignored later bytes, or a park's offset. Only the old one failed when the grace began at the close and not at the client's read, which `TestAClientIsNotResetJustAsItWritesItsNextRequest` also catches. |
| Was the old test wrong? | **Only in part.** A sleep did not ensure the order that its cases are about, so the wait stays. But the reset that it waited for is [promised](../../docs/reference/agent-api.md#pools) in either order, and did not come in 4 of 4 tries in which the park crossed the close. That is a bug of the agents, which stays open as A150. `TestAClientIsResetWhenItsParkCrossesItsServersClose` shows it. |

## An undone fix, and a ledger that was tidied away: an independent reader

This reader ran nothing.

| change | verdict |
| --- | --- |
| `TestWhichLedgersAnAgentTrusts` and the test of a blank agent's successor empty the data directory, and do not remove it ([A160](../bugs/tests/another-process-tidied-a-tests-ledger-away.md)). | The old tests were wrong, and the new ones are as strict. First starts still cover a missing directory. |
| The test of repeated dials went with the change that it tested ([K120](../bugs/tunnels/a-repeated-dial-reached-its-server-twice.md)). | Nothing is wrongly left unchecked, and the change is wholly undone. |
| The sleep that is back in `TestBytesThatFollowAServersCloseBelongToTheirCoflow`. | At least as strict as at first. |

## A script that was written during a fork: an independent reader

This reader ran nothing.

| change | verdict |
| --- | --- |
| The end-to-end tests fork nothing while one of them writes a script (A161). | Sound, and as strict. No test shows the race. A separate program met it in 54 of 1,500 tries without the lock, and in none with it. |

## The last fixes: independent testers

None of these testers wrote the change that it judged.

| change | verdict |
| --- | --- |
| The tests of K100, S45, A150, T205, S42, D92, D102, K112 and T224. | Stricter: they have only lost their marks. A150's seems seldom to meet its crossing. |
| T190's test has lost its mark, and runs with the deployed capabilities. T227's has become a helper, shared with a marked twin for a kill. | As strict. T190's marked twin covers a kill, and not missing capabilities. |
| K110's stranger ignores the port's answer. | As strict, and no longer depends on timing. |
| `TestAMemberMovesWithItsDisk` restarts the moved member with `--trust-disk`. | **Weaker on purpose.** It demanded what caused D102. Its other checks remain. Two testers agreed. |
| D110's test waits before `member add`, and joins after it. | Accepted. It had contradicted D101's test, and has gained a check. |
| The two tests of a second restore no longer run the numbers 60 s ahead, which D60's fix prevents. | Accepted: both fail without the fixes. The first no longer covers the making of the first note, and the second could pass idly on a very slow machine. |
| The scripted agent answers a confirmation in four tests of `stream`. | As strict. |
| The tests of T220, N120 and S44 are rewritten. | Stricter. S44's now runs only with the long tests. |
| C90's test covers only readers that have met their writer, with a tighter limit. | Accepted, with a marked twin for the stall that remains. |
| Two tests of ledgers set their host apart by name, and the test of the copies of acknowledgements empties the disk as in A160. | As strict. |
| One case of `TestACoflowWaitsForARetryOfAFlowThatWasDelivered` completes 0.6 s later, and must be active until then (C130). | Accepted. That wait is the fix's recorded cost. |
| The simulator's headline figures are recorded anew (C130). | Accepted. A baseline has lost more than the default policy, which flatters the comparison. |
| `TestDoctorFindsWhatIsWrong` has gained a case. | As strict. |
| A150's test waits 30 s for its reset, and not 3 ([T253](../bugs/tests/a-test-gave-a-reset-three-seconds.md)). | Accepted. Without the fix the reset takes five minutes. |
| K130's test is skipped if its case was not set up within 40 s ([T254](../bugs/tests/a-test-waited-for-a-dial-that-had-gone.md)). | Proposed by its finder, who read the change. |
| K131's test calls the function that dials in turn. | As strict, but it no longer covers the dialer that the exit gives it. |
| The outside audit plants a larger defect of the floor under a slice of 2%, brings back a disk that had no directory, and repeats a `member add` that began before its member listened (A170). | No check, limit, load or fault is weaker. |
| `TestAReaderNeverFailsAFlowThatMayBeAcknowledged` replaces a test that demanded S60. | Accepted. It covers four endings. |
| `TestAReaderSeesTheEndOnlyOnceItsAgentHasTakenTheConfirmation` has lost its half about a refusal. | **Weaker on purpose.** That half is now T220's marked test. |
| `raceResets`, `startTestbed`, `uploadAndResetInHandshake` and two of Python's helpers are only rearranged. S50's test has gained a case. | As strict. |
| `provisionalWithoutCommit` picks the leader again if its warm-up fails ([A192](../bugs/tests/a-tests-client-knew-only-a-deposed-leader.md)). | The old helper was wrong, and its three tests are as strict. This reader ran nothing. |

One full run of CI shared its machine with the testers, at a load average of up to 180. `TestSilentConnectionsLockNobodyOut` failed there, since its 1,100 dials took longer than the server waits for a handshake. It failed in the same way in a later run that had the machine to itself, and [now runs by itself](../bugs/tests/silent-connections-timed-out-before-the-bound.md) (A193).
