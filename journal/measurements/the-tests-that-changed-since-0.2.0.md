# The tests that changed since 0.2.0

2027-01-08

A reader who wrote none of the changes compared the tests with those of `e726fda`. Of its 1,779 tests in Go, Python and Java, 198 were removed, renamed or moved, and 213 were edited.
The question was whether each successor is as strict, given [the three endings](../decisions/one-rule-for-completion.md). The harnesses, both audits and the stages of CI were read too.
This was mostly reading. About a dozen tests of the ledger, its dating, the survivor and proofs of growth were judged only by their names and their authors' accounts. All runs were real processes on one machine.

## Restored

| test | what it had lost | with that back |
| --- | --- | --- |
| `OnlyAPoolsOwnTenantWaitsForItsOrders`, `APoolWithALongBacklogIsKept`, `AForgedTicketInAPoolHoldsUpNoSeal` | Another tenant's seal had to wait until a stalled pool was closed. | **Failed.** Mended in `d4c77cdc`; see below. |
| X74, now `AnAgentsMemoryGoesWhereTenantsCannotWrite` | It went with the ledger, and so did its fix. Any user could deny the agent its copy of acknowledgements. | **The fix was gone.** Mended in `495eaac0`. |
| `WhatBecomesOfAConnectionWhoseAgentEndsInACut` | Four stories allowed `complete` although a program was reset while it expected more. | Passed. |
| `AnExitsDeathHidesNoWriteToItsPausedAgent`, `AnExitsDeathLeavesABindingThatHasNotEndedUnverified`, `AParkedUploadWaitsForItsServerAfterTheEntrancesAgentDies` | That table was said to replace these faults, and lacked them. | Passed. |
| `AnAgentsDeathFailsOnlyTheCoflowThatAPooledConnectionIsIn` | Its seal had gained `received`, even where the entrance lives. | Passed. |
| `APooledConnectionOfARemovedHostFailsItsCoflow` | A loss that the exit knows of could be `unverified`. | Passed. |
| `ClosingALargePoolFailsNoCoflowWhoseBytesWereAllRead` | Its load had gained parks. It now runs both ways. | Passed, as `unverified` without them. |
| `NoCheckpointExcusesAHostWhoseOrdersWait`, `AFinalCountHasATunnelThatOnlyAnAbsentExitKnows` | They had no successor. | Passed. |
| `APausedAgentLetsAShortMessagePassAndThenOnlyTheFloor` | The pause had become a full port. | Passed, against `floor`. The old limit of 64 KB fails (76 and 129 KB), since the kernel now grants by itself. |
| T91, `EachCoflowOfACrowdMovesEachSecond` | Its 200 coflows had become 300, beside a passing test of 160. | The bug shows at 200, in six runs of six. |
| the audit's `connections-unnamed` | It excused `unverified` after a coordinator's fault, even if the seal named its hosts. No promise does. Its other half is promised, and stays. | Seeds 801 and 804 did not need it. |
| the audit's `proof-lost` | It was said to be gone, since the count must now be flagged. But every running count is, so the excuse was only no longer counted. It is now `count-unknowable`. | Neither seed used it. |

The simulator's audit also got seven plants for two checks that had none: an early `delivered`, and a home that has missed a restart.

**The stalled pool.** An unread order may name any coflow, so every seal on the host waited, for up to 5 s. The agent now peeks at the waiting orders, holds the coflows whose tickets it finds, and lets other seals go.
Unlike the former scout, that needs nothing on the wire and decodes no JSON. Delaying only the pool's own tenants would have been simpler, but lets a seal overtake a move to a new one. Without the holds, four tests fail.
A pool with over 3 MB waiting, a JSON escape, or a bad ticket of its own tenant still delays every seal for up to 5 s.

## Not accepted

- **K61** became a test that the connection is reset. Its coflow can still be `complete`, which the test no longer looks at. A commit on the connection's path would lift this, so it is a price and no impossibility.
- **T210** passes for a bare descriptor. An ordinary socket that is left open after a caught failure still ends short and clean, and no marked test shows that.
- **N32** became a test that the count is flagged. A sync before each delivery would lift it.
- **Two Python cases changed their programs.** One put `closing(s)` on an `ExitStack`, and one sent a bare descriptor to an older child. 0.2.0 reset those uploads when the job failed, and nothing checks that now. The changelog has a step for each.

## Accepted

| group | why |
| --- | --- |
| Tests of the ledger, its dating, the survivor, accounts and write traps | The mechanisms are gone. After a restart, the successors demand exactly `unverified`. |
| `failed` became `unverified`, or either: tunnels, in place, planner, members, clocks | Nobody who lives knows of a loss, and none allows `complete`. Resets are still checked. |
| `complete` became `unverified` after a restart or removal, or under `accept_broken` | A fault touched its host, or its seal named none, or bytes were lost. |
| The same with no fault: unparked pooled connections, and dropped handshakes | K100 and T190 show that `complete` was unsound. The upgrade step for pools was missing, and is added. Two more tests gained a park, and `WhatShowsThatAnUnparkedClientHasWrittenNoMore` has their old cases. |
| `c005497e` | Bytes in a socket can be read after its reset, so no loss is known. The test demands one ending. |
| `9cb5d9be`, and C21's other tests | The lost assertion is back. Their clients now call new ports, which is the fix. One that still calls the old ports is answered by a stray founder. |
| `83f51e07`, `5d954531`, `04ee87f0`, and a home that has missed a restart | Each loosened a new check after a seed had failed. Each cause of `unverified` is a fault of the coflow's own hosts, and no promise makes a count exact. |
| `44ac1c1f` (A73), N30, N110, C132, T45, T131, K153, G34, G35 | No living node can tell these from their twins. G34's bound is 15 s, where 10.3 s was measured. |
| C113, K113, T28, T47, N111 | These are choices, not impossibilities, but each ends rightly or visibly. N111's load of 800 is now refused at 200. K113 was missing from the known issues. |
| Tests that a count delays an ending | That is now forbidden. The same totals are checked after the end. |
| The leader's provisional tickets | Homes have the same cases. `ProvisionalTicketsDoNotEscapeAdmission` no longer gets a ticket, but two tests of homes fill the limit. |
| Head starts, large probes, and the layouts of Go and C | The mechanisms are gone, and the types are generated. `SmallWritesDoNotOutrunTheGate` has a slower port and the same limit. |
| `7a76108d` | The test was wrong: it could write nothing, and so lose nothing. Its assertion is the same. |
| N82, A89, X89, X100 | They have the same limits under harder loads. |
| Go's and Python's blocks, Spark, and the move to one harness | Assertions were kept or added, or follow an upgrade step. |
| CI | No package or test has left it. `make test` no longer lints, but CI does. |

## The second reading

Another reader, who also wrote none of them, read every changed line of an existing test or audit from `2f83488f` on, in some 55 files. This was reading, with the runs that are named below.

| change | as strict? |
| --- | --- |
| The built-in audit excuses `unverified` if a connection's exit was paused for 55 s, where it wanted 10 minutes. | **No: it gained an excuse, after seed 910037 had failed.** Accepted, since a fault of the coflow's own host permits that ending, and the entrance gives a peer up after a minute. It had no test. `APausedExitIsACauseOfDoubtOnceItsEntranceGivesItUp` now plants four cases that it must not excuse. |
| It excuses `failed` if a connection broke at its exit after its entrance had been paused for 55 s. | **No: a second excuse, after seed 1700009 had failed.** Accepted. Bytes were lost, for which `failed` is the promised ending, and the check had looked only at the frozen end. Four plants bound it. Neither excuse touches `complete`. |
| The same audit checks the slice of racks' ports. | Stricter. A halved uplink halves the due and excuses nothing. A change of settings binds a rack only once every host could have heard it, which is lenient while any host is cut off. Seeds 2000010 and 2000023 fail it, and got no excuse. |
| `stagesGoOnThroughAnOutage...` became `stagesThatNobodyCanAdmitWait...`. | **No.** A Spark stage with no quota now waits where it went on. The fallback was deleted on purpose, and the changelog has the step. `OutagesStopNoNewStage` has the same faults, and now wants each stage's own coflow. |
| `GoingAroundGainsNothing` and `EachUsersTenantHasItsShare` run at scale 0.01, and `TenantsWithNoClaimsShareAnIdlePort` at 100. | **Narrower, with the same limits.** Unclaimed traffic no longer ranks last, so at scale 1 it rightly passes a giant. The first still shows that no trick avoids the gates. That none sheds attained service is tested only on the core, and not on real connections. |
| `PausingGainsLittle` allows 1.25 times the steady share. | It is new, and was first written with 1.05, which bursts of 400 ms missed. So pausing does gain an eighth, and the manual now says so. |
| `WhatBecomesOfAConnectionWhoseAgentEndsInACut` waits 300 ms before its cut. | Yes, though this changed a fault test's timing after a failure. One story assumed that an acknowledgement had crossed. A new story has it miss the cut, and forbids `complete`. The wait is for time, so a stalled machine can still fail the test. |
| `AWideGiantLeavesTheTopQueueEarly` no longer needs to see the giant in the top queue. | Yes. Both bounds stay, and another guard keeps it from passing on nothing. |
| Fixtures of `sched/host` and `sched/policy` have 64 or 100 times the bytes for the last queue, and 10 MB for a small coflow. | Yes. There are six more queues, and waiting bytes count. |
| `SharesCountOnlyWhatHappenedInTheWindow` lost its steps for baselines and restarts. | Yes. Agents now report gains, and the window's edges are still checked to the second. |
| `EnforcingHelpsTheSmallCoflow` has other observed times. | Yes. The thresholds are the same, and a second case bounds the gain from above. |
| Workloads with `racks`, `job` or `history` left the lists of what is refused or ignored. | Yes. They are now obeyed, and have tests of their own. |
| X100's and its sibling's `keepsItsTerm` reads all members' terms, and not one follower's "new leader". | **Looser, after a failure, but the test was wrong.** In that run the leader kept term 2, and a follower doubted it for 31 ms. Any new term or stepping down still fails. Late heartbeats alone no longer do. |
| `a_server_that_hangs_up_at_once_is_no_success` has 6 minutes in all, where it had 2, and 20 s for each block. | **Its limit was raised after a failure.** Accepted: its 2,000 blocks and its assertion are the same, and one hang now fails it, where a few could pass. That run's log cannot show whether it hung or was slow. |
| Four tests in `test/e2e` have 64 times the scale. | Yes. That restores the last queue's threshold, which six more queues had raised. Spark's `StageHeldInTheSlice` keeps the old scale, and passes: it checks by itself that the stage is held. |
| G81 has a new mark. | It is an open bug that a new seed found. No passing test got a mark. |
| X89, X100 and C70 lost their marks. K61, D121, T210 and C113 gained tests that are expected to fail. | Stricter. |
| The model of homes, pinned formats, `Lease.Start` for `HighestID`, `completeAtOnce`, a new argument in the tests of clocks' jumps, and the order of CI's stages | Yes. No assertion or stage was dropped. The header of a claim was pinned anew, for a protocol that is not released. |
| `ALeaderThatIsStillBeingDialledKeepsItsPlace` came and went with its mechanism. `HarshRunsInPlace` is new, and leaves out three slow seeds that passed. | Nothing was lost. |

Nothing had to be restored. But `make test` failed in a fresh clone, on two tests that nobody had followed up. This reader changed both, so **they lack a second reader**:

- `TestTokens` tries every call, and met three new ones. `ListInferred` and `GetUsage` are for tenants, and show each only its own rows. `HandOver` takes an agent's pass, and must now refuse both a stranger and a tenant.
- `TestImpostors` waited for a line of the log that had been reworded. It names the host by number alone now, and the refusal is checked as before.

## The third reading

A third reader, who wrote none of them, read the changes to tests, audits and benchmarks from `974da5bf` to `6a638fb3`. The runs were real processes on one machine, unless they are called simulated. What this reader added lacks a second reader.

| change | as strict? |
| --- | --- |
| The built-in audit excuses `unverified` after a fault of a registration's entrance. | **No: it gained an excuse, with no test.** That host is the coflow's own, so the promise allows it. But it also excused a coflow of streams. **It no longer does,** and has six plants. The new check of `delivered` for tunnels got four. |
| K61's marked test went, and so did its entry. | **No.** A ticket that names h2 still opens a tunnel on h0 with no commit. If h0 and the exit are cut off, a seal of streams completes with the upload unread. **The entry is back, and that case has a marked test.** |
| `AConnectionThatASealOfFlowsLeavesOutIsResetAndReported` went. | **No.** Its successor closes the server itself, and checks no reset. **It is back,** now also demands `failed`, and passed eight runs. |
| T210's test keeps its socket. Eight Python cases close what they left open, or expect a reset. | **Narrower.** The old program, which fails after `connect().sendall()`, still ends cleanly. Accepted, since it cannot write more. The changelog has a step for the rest. |
| T220's test demands `io.EOF`, and the error from `Confirm`. | **Reversed, but the test was wrong.** The reader has every byte, and `exactly_once` lets only the writer see an error. |
| D121's test lost its mark and its skip. | Stricter. What is left has a marked test for silent hosts, and none for a lost disk. |
| `fa2d3fc0` waits for the answer to arrive, and not for 100 ms. | **A fault test's timing changed, but the test was wrong.** P110 promises no floor for 200 ms, so the reset could destroy the answer. The assertions are the same. |
| `AJobOutlastsItsHome` waits for a new quota. | **Its wait changed after a failure.** Accepted: it kept its assertion, and checks each ID on the way. |
| The outside audit's jobs with connections name an entrance, which is also their home. | **Narrower, with the same checks.** Its load no longer opens connections with plain tickets, so the agents' new commit of an entrance meets no faults under load. Nor does it in the benchmarks. Not restored. |
| Three of its stories, the tunnels' testbed and some tests of outages name an entrance too. | **Narrower, like P13.** Their assertions are the same. `manners` still seals without h2, and demands the wait for it. |
| `AUDIT_SPINNER_NICE` | **An easier condition, added after failures.** It is off by default, and the failures are listed as T343. |
| T91's marked test has 400 coflows, and not 200. | **Its load changed,** since 200 sometimes passed. The passing test has 160. The manual's bound is about 180, which passed three runs with gaps of up to 0.92 s. |
| `GoingAroundGainsNothing` has a new case with 150 connections. | Stricter. It lies within T342's bound, so no test shows that limit. |
| `bench control` starts one agent a millisecond on each worker. | **Easier.** They dialled at once, so figures of the start cannot be compared with older ones. |
| Three tests of renewals went with `Planner.Renew`. | Yes, but for one case: **a first lease now waits until its report is read.** |
| `AHomeCallsNoConnectionDelivered` went. | Yes. Homes now do that, and its successor has such seals with an open tunnel. |
| `87e5b056`: the benchmark's reader no longer peeks. | Yes. An agent that was made to confirm on arrival, and not on reading, broke `complete_after_ack` in `AWorkloadPlaysInPlace`. |
| C90 and G81 lost their marks. | Stricter. What is left of C90 has no test. |
| Parents run in parallel, and nodes skip the race detector's sleep at exit. | Yes. No timed test is among them, and the bound on testbeds is the same. Under `-race`, an orderly restart is a second shorter. |
| The lab's clients set `WaitForCommits`. | Yes, that keeps the old meaning. Few tests use the new default. |
| The simulator follows the product's changes. Tests moved, formats were pinned, and Kubernetes' job spreads its reducers. | Yes. One sample of an unreleased lease went with its field. |

With a part of its mend undone, the tests of each of K61, T210, T320 and T331 failed. Those of T321 and T330 were only read.
**G82's simulated `ACrowdAtTheKernelsFloorKeepsToAFullPort` passes without the lots' token bucket,** and no test keeps seed 940011 or 940034.

## The fourth reading

A fourth reader, who wrote none of them, read the changes to tests, audits, models, benchmarks and CI from `5a06c6cd` to `32051c3a`. No test in Go was removed. Most changed lines only follow new names.
The runs were real, on three cores of a busy machine. What this reader changed lacks a second reader.

| change | as strict? |
| --- | --- |
| A89's test still failed, but got the mark of T343, and A89 left the known issues. | **No. The mark and the entry are back.** Its limit of 2 s is out of reach even with open links, which take 2.4, 2.8 and 4.0 s. But without them its load takes 9.2, 10.0 and 11.8 s, so opening them is most of the stall. The run that found the bug was not repeated. |
| CI no longer ran `make test`. | **No. That stage is back,** for about a minute. Nothing else tried the README's command, or ran most quick tests without the race detector. `make test-all` still leaves it out. It passed at `338eada5`, in 473 s. |
| The outside audit judges `delivered` as it does `complete`. | Stricter. But any broken path of the home or the receiver excused an unheard retry. **Now only the path between them does.** Eight kept records, with 12,226 such answers, pass that check. |
| Part of C10 became the limit C140. | Yes. C10 keeps its test and its mark. Four of five cannot rule out that two of them have old disks and the fifth has the entry, and the promises bear two old disks. P30 is still listed as broken. |
| `sched/host` and `consensus` run without the race detector, and seven tests are `Long`. | Yes. Neither package nor its tests has a `go` statement or imports `sync`, and their subpackages keep the detector. CI runs all seven, but `make test` no longer compares `peak` with every baseline. |
| On busy cores, the audit's daemons have a nice value of -10. | **Easier, after failures.** Accepted: both systemd units already had it. Daemons of ordinary priority on busy cores are no longer audited. |
| There, a slow allocation counts as its reader's stall. | **Looser, after failures.** Accepted: bytes that pile up before a stalled reader say nothing about grants, and the check of bytes that were both written and read has no allowance. Seeds 937 and 939 still fail the check of reads, and 933 fails `progress`. |
| There, a fresh process asks whether the members are well. | **Changed after failures, but the test was wrong:** it timed its own driver. The question and its limits are the same, and now include a handshake. |
| The simulated DSCP switch serves by deficit round robin, and keeps a packet in the queue that its mark names. | **A fault test's model changed twice after failures, but it was wrong both times.** It gave less than the tenth that operators are told to set, and no switch moves a packet to its predecessor's queue. No seed, load or limit changed. It now has two tests, and each older model fails one or both. |
| Simulated sockets show what waits in them, and send fewer signals. | Yes. The real agent sees those bytes too, and the kernel's program changed alike. |
| G83 has a new mark. | New seeds found it. **Seed 10000301 in place still fails `complete_after_ack`, with no mark** (simulated). Its coflow is unverified because of its own host h0, whose agent was paused for 348 s. The promises allow that ending, so the check asks too much. It got no excuse then, but [has one now](fresh-seeds-in-place.md#what-failed). |
| `ARunningFlowResumesAheadOfOldConfirmations` lets a reader pass other flows' confirmations. | Yes. The old order was C90 itself. Its own flow's must come first, and all 100,000 must still come. |
| `AFloodOfMarksKeepsToItsTenantsRate` finds its coflow by ID. | Yes. It had relied on the order of a checkpoint. Its load and its count are the same. |
| `PodsAndHostsReachEachOther` translates at the server's host. The registry's property test lost one counter. | Yes. The old case is now scheduled, and a new test compares the counts with naive ones. |
| The set-ups of `sched/host`, the agents' unlocked dials, the monitor's class, Spark's fake agent, and pinned formats | Yes. No pinned bytes changed. |
| `bench run` reads `tcp_sent` in each executor. | **Looser.** From 27 hosts on its window moves by 50 ms, where it moved by 10 if a third of a core sufficed. One late sender lowers a whole port's figure. Not restored. |
| `bench run --links` has a process for each host, which on busy cores has cores of its own. | **Easier, but nearer to real hosts,** and the same for plain TCP. Older figures cannot be compared. Its sockets make raw system calls, and it releases claims through a pool, which no client in this repository does. |
| `bench control` registers through homes. | Yes, as clients do. It waits for the commit, and `--direct` has the old path. Its reports hold what they did. |

## The fifth reading

A fifth reader, who wrote none of them, read the changes to tests, audits, models, benchmarks and CI from `32051c3a` to `ec170fdb`. None had to be restored. What this reader added lacks a second reader.

| change | as strict? |
| --- | --- |
| The built-in audit excuses `unverified` if a connection's entrance was paused for 55 s, from within a second of its end. | **No: it gained an excuse, after seed 10000301 had failed.** Accepted. The fault is one of the coflow's own host, for which the promises allow that ending. Streams and `complete` get no excuse, and four new plants bound it. |
| The simulated TCP has a persist timer, and by default a unit of 128 bytes for probes. | **Easier than a default Linux from 6.16 on,** which has no such probes at an MTU of 1,500. Seven older tests in place, with their seven harsh seeds, still passed with whole segments forced. Three others now run that way in CI. `torture` no longer does. |
| The simulated agent stops waiting 150 ms after a peer's answer. | Yes, as the product does. **That widens G35:** with an old disk, an agent used to wait 0.7 s for a coordinator. |
| The test of C10 and the seed of G83 lost their marks. | Stricter. Their bodies, draws and checks are the same. |
| `AnUplinkIsNamedWhateverTheOperatorHasSaidOfIt` expects unknown, and no longer clear, beyond a congested uplink. | **The test was wrong,** since that answer was G85. Beyond a full one it now takes either, which is looser. It still forbids full and congested. |
| `AHomeHasAQuotaAfterEachOfManyRestarts` changed after failing. | Stricter. It had let an inherited quota pass for a new one. |
| The model of homes stops at the first breach of two new shortcuts. | Yes. The true protocol is still searched whole, with the new step. |
| `TheMonitorIsTheThreadThatPolls` went. | Yes, with its mechanism. Its sibling no longer excuses that thread. |
| `bench control` checks `service_rollback`, and gives its load huge pages and a restarted member its priority. | A stricter check, under **easier conditions.** systemd gives that priority too. A lease whose agent ran late is labelled, and still fails the run. |
| `bench run` gives no priority to over two agents for each idle core, and pairs of cores on emulated links. | **Easier, after bad runs.** Its checks are the same. Older figures cannot be compared, and T341 has the harder case. |
| New arguments and helpers, two more timed tests, one more pinned format, and the order of CI's stages | Yes. The outside audit is unchanged. |

| known issue | is its fate honest? |
| --- | --- |
| C10 left. | Yes, but [its price](../decisions/a-crash-in-the-same-boot.md#a-second-reader) was not listed. That is now C141, with a marked test. |
| T344, T345 and G85 left. | Yes, each with a test. An agent that no peer answers still waits 0.7 s. A hidden uplink is now unknown, and is still not found. |
| T310 left. | **Only probably.** A stall like it was mended, but the original had no trace. |
| C150 and T346 became limits. | Yes: restarts and orderly reboots were mended. But what is left of each is a price and no impossibility, as the list now says. T346 still breaks `service_rollback`. |
| C132 grew. | It now covers an overloaded leader, which the manual had admitted elsewhere. That breaks `service_rollback` too. |
| G83 stays. | **No test shows it any more.** In place, seed 10000320 takes two minutes, stalls for 1.1 s, and leaves a tenant 21 s short (simulated). |
| An untraced reset was only in the journal. | It is now T348. |

The same reader read the product's changes for safety, and found no wrong answer besides C141. Two suspicions were tried on real processes, and both were unfounded:

- **Unchecked writes to a busy log might answer differently.** With the log always taken for busy, all tests of `coordinator` passed under the race detector. `568d543f` then undid that mechanism, and its three tests went with it.
- **An announced end might complete a coflow early.** `AnAnnouncedEndWaitsForBytesThatTheNetworkDrops` passed three runs of three.

Bridged leases were only read. They revive no expired lease, and each gate still limits its own port. Beyond 3,000 hosts, one that hears only a follower can now stay off the floor for 30 s.

## A fresh clone on two cores

The second reader ran the README's commands as an ordinary user, with an empty build cache, on a machine whose load was 50 to 180. These are real processes, one run each.

| code | `demo`, with compiling | `make test` |
| --- | --- | --- |
| `9b508260` | 103 s | It failed those two tests after 410 s. |
| `d83b03c7` | 98 s | It passed in 504 s, against an aim of 480. Package `tunnel` took 206 s, and the audited runs 104. |

Tests that need root, such as those in place, are skipped for such a user. `Rank` and `Decide` were each two steps from the README, and both were found within a minute.

## Runs of the outside audit

| code | seed | verdict |
| --- | --- | --- |
| `7280898b`, with the stricter audit | 801 | Passed. Applications waited for a core for 7.6% of it. |
| `d827c47b`, likewise | 804 | **Failed** `complete_after_ack` once. A seal with no hosts was unverified for a bystander that had restarted before the registration. |

Another host was cut off at that time, so the likely cause is a home that had missed the restart. The record was not kept. The promises allow that ending, and the audit was not changed for it.

## Finding the two decisions

From the README, `docs/architecture.md` links to `Rank` and `Decide`. Each took two steps, and both together under a minute. Nothing was wrong, but the README does not name them.
`Rank` only forwards to `rankDefault`, and gives an order: the gate's queues hand out the byte. `Decide` is given `FlowsArrived`, so the rule for streams is really the planner's `allAcked`.
