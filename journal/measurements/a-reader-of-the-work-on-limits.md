# A reader of the work on limits

2027-01-10

This is by a second reader (a model), which wrote none of the changes. It covers each change to an existing test from twelve commits before `9099ad6d` up to `fc13cb94`, and the product changes that could lose data or give a wrong answer.
A verdict comes from reading, unless a run is named. No golden file, audit rule or Python test changed.

## Finds

Their authors mended all three the same day.

| find | how it was shown | now |
| --- | --- | --- |
| **A stranger could turn off a host's scheduling.** [An introduction](../bugs/in-place/a-first-claim-waited-for-two-agents.md) lets its author choose the slot's key, and a signal with the key passes the off switch on to a host whose agent is absent. | On two real agents, one signal from a client with no ticket set that host's switch. The same signal without the introduction did not. By reading, it could also take another coflow's turns for the minimum. | A slot's word counts only once an agent has paired it. The same test passes. |
| **[A witness completed connections that it had never seen](../bugs/endings/a-witness-spoke-for-other-hosts.md) (XG5).** The only named entrance is not the only host that connects. | In the planner, a host told of unread bytes and went silent. The coflow ended complete with a witness, and unverified without. It was not staged on real processes. | A witness excuses only its own silence. A part of K202 is open again. |
| **ZO8's mend had no test.** Its test lost the mark and the pause together. | With the mend undone, all tests of `coordinator`, `inferred` and `history` passed. | `TestALeaderEndsNoBurstAfterItsLastMajority` passes, and fails with the mend undone. |

## Tests that became looser or narrower

| test | what went | verdict |
| --- | --- | --- |
| `EveryEndingIsAsPromised` | Its promise got the same exception as the rule, which hid XG5. | Restored. It now tries each case with a witness too. |
| `APausedLeaderAndItsSuccessorCountABurstOnce` | Its leader no longer wakes late. | Made up for, as above. |
| `APromisedUploadNeverLeavesForAHostThatHasComeToEncrypt`, `ALateRefusalResetsTheServerToo` | They run only on a path that drops signals. | **Narrower.** On any other path a first claim's bytes can now arrive in clear, during the restart that turns `encrypt_payload` on. The journal records that cost. `AHostThatHasComeToEncryptTakesNoIntroduction` covers the time after the restart. |
| `AFinalRecordKeepsItsTimesWhenTheOldLeaderReturns` (ZR8) | Its mark went. Its record is now provisional throughout, so its last check cannot fail unless that changes. | **Narrower.** It shows an absence of under 20 s. The longer one is an open bug, and had lost its marked test. It now has `AFinalRecordKeepsItsTimesWhenTheOldLeaderReturnsLate`. |
| `AClockThatWasTakenApartIsMended` | It saw bytes move by the mended clock. It now sees only that the interfaces and buckets are back. | **Looser.** The clock still serves the floor, and this test no longer showed that a mended one ticks. Restored: it now waits for 50 laps of each mended clock. If the mend attaches no program, it fails, where the looser test passed. |
| `EveryEndingIsInOneRecordOrSumWithItsFinalCountAndName` | It has 40 coflows for 60. | Stricter on the whole: leaders are cut off, parcels come late, and each coflow's bytes are checked. |

## Rightly gone, or changed with their mechanism

| test | why |
| --- | --- |
| `ConnectionsGoOnWhileTheirAgentsStandStill`, `PortsStayNearlyFullWhileTheirAgentsAreLate`, `RoomGrowsJustAsTheWindowsEmpty` | They tested [the clock's ranking](../decisions/the-clock-ranks-no-more.md), which was off by default and is deleted. |
| `FullPortsKeepToTheirCapacityAcrossStopsOfTheirAgents` | It runs without that ranking, with the same faults and checks. |
| `ANewConnectionsRequestWaitsForTheServersAgent`, `APoolsFirstClaimLapsesIfTheServersAgentStaysAway` | Only a path that drops signals still has that wait. Their checks are the same. |
| `ARecheckGivesARecordToALargeCoflowThatWasSummed` | It expects one late record for two, since no sum is rewritten. |
| `NewsOfTheOrderKeepsToTheClustersGap`, `OnlyCoresThatTheKernelFillsLimitTheLanesUnderWay` | They pin new formulas exactly, and each has a further case. A cluster of 100 hosts is no longer a small one. |
| `AHostsSecondAddressIsNotExternal` | It pinned XD1. Its successor wants the store held and billed once, in four cases. |
| The seals of `untilDelivered`, and of `ASealUntilDeliveredIsLeftWithTheHomeOnlyInAnOutageAndWithTheWord` | They add `accept_broken`, which the home used to add. The word alone has tests of its own. |

## As strict, or stricter

| test | change |
| --- | --- |
| `APoolsFirstClaimMovesWhileTheServersAgentIsDown` (LB1) | It lost its mark, and has four faults, the floor and the count. Its 2 s for the request became 30 s for a whole fetch, so it shows that the claim moves, and not how soon. |
| The marked tests of K202, ZO21, ZG10, ZO22, ZC7, LG2, LG3, ZW10, ZG11, ZG6, ZO23 | They lost their marks and kept their checks. The helper `found` now goes through `Search`, where records are joined. |
| Those of ZC6, ZW14 and ZO16 | ZC6 gets the confirmed time, which `ALeaderVouchesForNoTimeAfterItsLastMajority` checks in the caller. ZW14's burst is marked as external. ZO16 also wants the agent's outage, exactly. |
| `OnlyTheCountsThatASilentHostMayHaveAreWithheldInLaterTerms` | It stages its failover again after a second election, and still passes only once a count is shown. |
| `ACoflowWaitsForItsProgramsToRead`, `UsageHasNothingTwiceOfACancelledClaimThatARestartHasPartedFromTheNext` | A byte of the answer arrives before the release, as the manual asks. |
| `TheMapsOfAnotherReleaseAreReplaced`, `RepeatedHandshakesFailNoCoflow`, `FloodsOfConnections`, `LinkBreaksAndResumesWithAnyOfItsStripes`, `registerOutOfOrder`, the testbed of `homes` | Only their staging changed. The counts and limits are the same. |
| `APortRefusesAPoolsCoflowsThatItCannotKeepMoving` (ZG4, marked) | Its earlier claims use the call that waits, so the route is known as before. |
| `AHungDiskHoldsUpSuccessesButNoBytes`, `ASuccessWaitsForASlowDisk` | With a sound custodian, only the host's own disk can hold a success up. That is stricter. |
| `TheKnownIssuesSayWhichHaveATest` | It reads the README, where the list now is. |
| The stories of `usage` | They apply trimmed statements, as the leader does. |
| The pinned formats of `registry` and `wire` | They have further fields and samples, and keep the old samples. |
| Helpers and signatures in `host`, `gate`, `pace`, `priority`, `tunnel`, `external` and `inplace` | No check changed. |

The lab also dates a stream's last byte by its read, and no longer by its end. That moves the wait for the log from one phase into the next, so phases from before `9099ad6d` do not compare with later ones.

## Product changes that held

| change | what was tried against it |
| --- | --- |
| A ticket without a sync | A reboot clears the quotas' records, so the next agent neither uses nor releases them. No slot or ID comes twice, and the fence gives each unheard ticket a reason. Until then its ID is not found (K201). |
| The history's joins | The code of `4a697af4` wrote 12,000 coflows into 14 files, with sums, adopted names, five leaders and remade records. Both releases gave the same 25,466 rows for 22 queries. Only the stamp of a joined record differs. By reading, a search names no gap for the sums in which that release mixed runs. |
| Both directions end in one message | A twin that fails, or ends before its Fin has left, sends the Done alone. A restored claim opens no twin. The flag is used by no other message of a sender. |
| No hurried ACK | It is asked for later if the link drops or a further claim comes. Only time is at stake. |
| A pool's first claim is answered early | An invitation holds only for the dialled address, on that link, until a refusal. A server's host that encrypts sends none. |
| Trimmed statements | A statement is judged as news before it is trimmed, and never again. |
| An upgrade from protocol 14 | Nodes of 14 and 15 do not talk, so only stored state matters. Lost quotas and witnesses arise only from new commands, or under the new protocol. The old programs ignore the signals' new flags. Renamed fields changed the maps' layout for some minutes, which `TheLayoutIsThatOfTheLastRelease` caught; it passes again. No upgrade was run for this reading. |

## Not read closely

The rations and places, the deadlines that follow an agent's lag, the pace of reports, and the agents' and coordinators' wake-ups.
