# A reader of requests, replays and changed tests

2027-01-10

A model that wrote none of it read each change to an existing test, golden file, stage, audit or load since `37e62ccb`, and some risky commits. A verdict comes from reading, unless a run is named. The runs had four cores of a machine with a load average of 130 to 190.
The mends and the restored checks below are the reader's own, so nobody else has read those.

## A broken promise: short messages passed a cap

[Requests go first](../decisions/requests-go-first.md) as probes, and a probe passes a cap. So any tenant could send 1% of a port in messages of 4 KB, for as long as it liked. A cap may be far less: 100 Mbps is 0.4% of 25 Gbps.

| a cap of 0.2%, and 4 KB every 4 ms; times the cap | registered | unclaimed |
| --- | --- | --- |
| without the rule for requests | 1.01 | 4.10 |
| with it | 4.10 | 4.10 |
| mended | within 1.05 | within 1.05 |

The first try, with eight lanes that always had a message, showed only 1.1 to 1.9. A sender that asks too fast loses the favour, so the worst one keeps just below 1%.
A short message now goes first only while its tenant's cap would let a small coflow send, and only 8 ms of the cap at once. A request still passes its tenant's large coflows at their cap. Under a cap of 4 Mbps a message of 4 KB waits its turn, and under 66 Mbps one of 64 KB does.
`TestRequestsKeepToTheirTenantsCap` runs the hosts' cores, with no kernel.

## Weaker, and restored

| test | what had gone | now |
| --- | --- | --- |
| `expectStoredCounts`, `retryAfterTheCompletion` | They read only standard output. But "withheld" goes to standard error, so the check for it could not fail. | Only the remark on lower bounds is left out. One run of each release, and three of the retries, passed. |
| `AConnectionThatNoLivingAgentKnowsGetsTheFloor` | Its mark went, and its first second at the floor became any second in two minutes. | The first second. 20 of 20. |
| `ALateRefusalResetsTheServerToo` | Its mark went, and its 2 s became two minutes. | 2 s, in the timed stage. 20 of 20. |
| `TheStoreSeesNothingUnusual`, before it landed | After one challenge ACK it stopped counting those and old timestamps. It would have passed if every update were stale. | Each count is at most a tenth of the updates. 30 runs of about 270 updates had none. The cause of that one is still a guess. |

## Weaker, and left so

- **`APausedAgentLetsAShortMessagePassAndThenOnlyTheFloor`** allows 3.0 MB in the first second, where it allowed 2.0. Its new check of the next three seconds is sound. With the kernel's clock off, 20 runs had 1.42 to 1.99 MB, and spent no loan. But 2.0 is the floor's exact rate, with no room for the bucket that `floor` allows, and a lane may save up for 250 ms. With the clock on, the loan is spent too. So the old limit was wrong, and the new one is wider than today's default needs.
- **`UsageHasNothingTwiceOfAClaimThatAnAbsentAgentStillHolds`**, which is new too, may last three minutes and not two, since it must outwait an agent for one. Its faults and its exact total are the same.
- **The audit's search for an order of calls** gets a hundredth of its steps after eight undecided histories. A breach can then show as void, but never as held. Steps in place of seconds are as strict.
- **`port_capacity`** now excuses a server with no agent whenever it is idle, and some of its bytes are granted after they have moved. That is new traffic, and no check of other traffic changed. But it is an exception to "no byte moves without a grant".

## As strict

| change | why |
| --- | --- |
| `audit/share.go`, from `f264596e` to `37e62ccb` | With no cap and no minimum, each share and weight is what it was. A cap lowers the debt to 95% of itself, as the guarantee says. One leniency: a team is owed only its part of a department's cap among all teams, idle ones too. The audit checks no cap from above. |
| `ACapHoldsWhileAPeersAgentIsDown`, `UsageHasWhatMovesUnderAClaimThatIsNeverAnswered`, `ACrowdInPlaceMovesWheneverItsPortIsCut` | Their marks are gone. The first counts headers too. The second waits longer, for an exact total in both directions. T91 has a new marked case. |
| `ACrowdsUnusedGrantsShutOutNeitherTheSliceNorTheProbes` | It keeps 30 ms of room and not 75, which is all that a host keeps for unused grants. The code that only the test reached is gone. |
| `Tokens`, `TwoThousandHostsStayReadable`, `AProcessIsInRealTimeOnlyOnCrowdedCores`, the sorter, `headlines.golden` | Each follows a changed behaviour, and is as exact. |
| `ALateRefusalLetsASoundConnectionGoAndTheNextClaimHearsWhy` | It wanted a reset, and now wants the bytes and one escape, which is the changed behaviour. Two tests still want the reset after an objection. |
| the simulator's two stages, `t.Parallel`, the fetches' payload | `-run` and `-skip` share one pattern. No check or byte changed. |
| the load's drivers, repeats and retries | No check changed. The bound on repeats and the longer gaps between claims apply to every run that has them, so timings under overload do not compare with older ones. |

## Commits read

| commits | what was looked for | found |
| --- | --- | --- |
| `a62e18f5`, `cb5295f5` | An answer from a look-up that came before the check of leadership. A waiter that misses its change or its abandonment. A seal that overtakes its registration, or skips its pool. | Nothing. `sealToEnd` takes only seals with no flows, and so no attempts. A ticket that skips the planner is under 500 ms old, and still doubted. |
| `f79b4d5c`, `c426223b` | A change that the planner hears before the coflow, a checkpoint during the replay, and a shared list that either side changes. | Nothing. Seals and ends tell of the coflow first, and the planner copies what it keeps. |
| `def74ff9` | A false `complete`. | Nothing. A write and a close now exclude each other, and a copy is never taken for TLS's own. |
| `a5da1f87` | A stall. | With over 48 dead peers, a host that returns waits about 1.2 s for each 48. Streams have no floor meanwhile, so that can break `progress`. Not staged. The slower pings leave a crowd its floor: 94 to 95% of it, in three runs before and three after. |
| `43cf3c75` | Clear text to a host that encrypts, a silent escape, and a false `complete`, after a promised claim lapses. | Nothing. A host checks its encryption before its room or its socket, and the judge still reports the abort. |

No fault was injected for these, so they are no check of the promises under load.
