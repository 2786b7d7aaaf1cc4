# Silence is no evidence

2027-01-10

Status: current. It amends [the job's word](only-the-jobs-word.md).

## The problem

The leader read two things into a host's silence: that its coflows were idle ([ZD1](../bugs/endings/a-partition-failed-coflows-that-moved.md)), and that its connections had not broken ([K205](../bugs/endings/the-word-overruled-what-hosts-knew.md)).
A ticket opens flows on any host with no leader, so strictly any silent host may have a part in any coflow. But a cluster of 2,000 hosts nearly always has a dead one.

## Whom to wait for

None of these was timed. They were weighed by the cases that each gets wrong.

| option | for abandonment | for the word |
| --- | --- | --- |
| Only hosts that have reported the coflow | It misses a new leader's coflows, and flows that begin behind the cut. ZD1's own case has a new leader. | It misses K205's cut, where the tunnel opens after the cut. |
| Those, the entrances, and the hosts in checkpoints | It still misses a stream whose ticket was taken behind the cut. | **Chosen.** It misses only two silent hosts that nobody has named or heard. |
| Any two silent hosts | It misses a stream within one host. | Two deaths would hold up every block. |
| Every silent host | **Chosen.** The price is places that dead jobs keep for longer. | Each death would hold up every Go and Python block in the cluster for a minute, and then fail it. |

The two differ because a wrong abandonment destroys work that nobody has lied about. A wrong `complete` needs a job that gives its word falsely as well.

We thought of six idle time-outs as the bound. With a time-out of 15 s, a cut of two minutes would then still fail coflows that move, so the bound is a fixed hour.

## An open connection

The first plan was to delete the 5 s of stillness, so that the word waits until every connection has ended. That is less code. But a pool keeps an idle connection bound to its last coflow, and the manual promised such a job `complete`. It would have waited ten minutes, and failed.
So hosts say when all is read. That is one bit in a row, sent only for a sealed coflow that has rested for a second.

## Streams

Reporting each failed first attempt would let the word stand in for one flow and not another. It would also change what a restarted agent does with such a flow. One doubt for the coflow reuses the tally, which checkpoints already hold.
It errs on the safe side: if one flow has failed and been sent again, and another's acknowledgement is destroyed, the coflow is abandoned in spite of the word.

## What a second reader found

The first version passed its scripts, and a tester then [broke it in eight ways](../bugs/endings/the-word-still-passed-unread-bytes.md). Three guesses were wrong:

- **That the far end of an open connection is among the hosts that have lately fallen silent.** It may have been cut off for long, and after a failover every dead host looks recent. Now each host names the far ends of its resting connections.
- **That a restart may destroy an acknowledgement.** Those are synced, so only an empty disk does. In a large cluster some agent has nearly always restarted.
- **That every entrance is a witness.** In the simulator, jobs that listed a dead host were unverified in all four of their runs (seed 900006 in place). An entrance that had been silent for a minute before the coflow began now counts only once another host names it.

We also weighed making every doubt unverify the word alone. An agent that loses its notes raises a doubt while the job's bytes arrive whole, so sound jobs would fail. Only a word that a host has shown to be false is held to that.

XA11 stays open: a false word is still believed if both ends are unheard and unnamed, if the break is under 0.4 s old, or if the reader's host reboots before the seal and its peer in place can only doubt.

## What it costs

- An engine's seal has `accept_broken`, and still ends in its own commit. So does a block's, while its own hosts are heard.
- While any host is silent, a block that seals before its provisional ticket is registered needs a second commit.
- A seal of streams with `received` needs the second commit that one without it always has. In the simulator's `peak` on 20 hosts, where half of the jobs seal so, the mean completion time went from 1,024 to 1,041 ms, and the small p99 from 2.56 to 2.47. The other workloads' figures did not change.
- If an agent freezes, the other end of its stream gets its error after two minutes, where it had waited for the idle time-out. So a pause of over two minutes now costs flows, as a death of one minute always has.
- A job whose entrance's agent is dead waits for it, although the kernels have moved all its bytes. In one simulated test that is 37 s.

## Tests that changed

| test | change |
| --- | --- |
| `TestTheRule`, `TestEveryEndingIsAsPromised`, `TestWhichSealsEndTheirCoflows`, `TestASealWithTheWordEndsItsCoflowInItsOwnCommit`, `TestTheWordWaitsForAnOpenConnectionOnlyWhileItMoves` | They demanded `complete` for stillness, for a silent host, or for streams that were never sent. They now demand the new rule. |
| `TestAReceivedCoflowEndsThoughAClosedConnectionsServerIsLost` | Its half without `accept_broken` is now `TestTheWordAloneDoesNotSpeakForALostServer`. |
| `TestSilenceFailsACoflowOnlyOnceItIsAbandoned`, `TestABacklogAloneDoesNotKeepACoflowAlive` | They wait for the hour. |
| `TestAnAgentFrozenForGood`, `TestACoflowThatMovesAtTheFloorIsNotAbandoned` | Their coflows must stay active while the host is silent, and fail once it is removed. |
| The tests in idle_test.go, `TestACoflowIsSettledOnlyWithNothingOpenOrBroken` | Their bystanders were silent by accident. They now report, or are removed. |
| `TestATallyStandsInForTheMarksOfItsTunnels`, `TestTheBytesOfACoflowThatItsSealEndsReachItsCountAndUsage` | These check counts. One adds `accept_broken`, and the other waits for its ending. |
| `TestTheJobsWordNeedsNoHost` | It demanded `complete` for the word alone with both ends cut off, which is K205, and passed only by outrunning their silence. That case now has both words, and the word alone is tried beside a dead bystander. |
| The audit's check that a coflow ends, and the simulator's patience | Both allow the hour if an agent has stopped for good. |
| The lab's audit, and its `TestTheWordWaitsForNoHost` | The word alone may wait while a host is silent, and end unverified after a minute of that. Both words are held to the old rule. |

A second reader found all of these outdated by the new rule, and four of their replacements weaker. Three are mended: the frozen agent's flow must again get its error unaided, the coflow at the floor must stay active after its dead host is removed, and the coflow of the silent host moves beyond the hour.
The audit stays looser than the rule. Its record does not name entrances, so any host's silence, or a cut path, excuses the wait of the word alone. And a run that is shorter than the hour, with an agent dead for good, cannot show that an unsealed coflow ends.
