# K205: The word overruled what hosts knew

2027-01-10

**Found by.** It was known as a cost of [the design](../../decisions/only-the-jobs-word.md). A tester of reboots and cuts showed it on real processes, in 11 of 11 runs.

**How it showed.** A seal with `received` alone gave `complete`, although:

| case | cause |
| --- | --- |
| a stream's reader had been killed in mid-flow, and its writer had exited 1 | The registry completed streams in the seal's commit. No host reported a first attempt's failure. |
| a tunnel's server had read nothing, and kept the connection open | 5 s of stillness passed for delivery. |
| the agent had said `broken`, and both hosts were cut off from the coordinators | A host with no report passed for one with no break. |

**Fix.** The word now needs evidence that nothing speaks against it. [The decision](../../decisions/silence-is-no-evidence.md) has the options.

- A host that sees a stream fail puts a doubt into the coflow's tally. The word stands in for a missing acknowledgement only if an agent has restarted or left since the ticket, all hosts have reported since the seal, and none has a flow open or a doubt.
- A host says that a sealed coflow is *drained* once its programs have read all that came. The core already asked each reader that, for `progress`. The word passes an open connection only if every host that has one says so.
- The word waits for silent witnesses, and gives `unverified` after a minute.

**The same mistake elsewhere.** The registry turned an `unverified` into `complete` if the word reached the log just before it. An ending now says whether a witness was silent, and then stays. A provisional coflow that the planner did not hold yet counted as settled whoever was silent.

**Tests.** `TestTheWordWaitsForASilentWitness`, `TestTheWordStandsInOnlyForAnAcknowledgementWhoseRecordMayBeGone` and `TestTheWordPassesAnOpenConnectionOnlyOnceItRestsAndIsRead` in the planner. With real agents: `TestTheWordDoesNotStandInForAStreamThatHasFailed`, `TestTheWordWaitsUntilAnOpenTunnelsBytesAreRead`, `TestTheWordWaitsUntilAClaimsBytesAreRead` and `TestTheWordAloneDoesNotSpeakForALostServer`.

**What is left.** The leader still cannot know of a break in the 0.4 s before its report, nor of one between two silent hosts that no registration names and no leader has heard in the coflow. Only a job that gives its word falsely meets either.
