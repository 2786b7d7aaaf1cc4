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
  and [was withdrawn](evidence.md), and the promise sets no time. A planner that waits for a silent host for ever is caught by `TestSilenceFailsACoflowOnlyOnceItIsAbandoned`.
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
