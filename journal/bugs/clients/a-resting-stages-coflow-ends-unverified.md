# EE7: A sound Spark stage's coflow can end unverified

2027-01-09

**Found by** an independent tester.

**How it shows.** In Spark's soak, 16 of 467 coflows ended unverified, each naming a host whose agent had restarted. The faults include wiped and old disks. No result was wrong.

**Cause,** by reading. A coflow that goes unused for 5 s is sealed without `received`, and an agent that has lost its records cannot vouch for it.

| option | result |
| --- | --- |
| Go by Spark's events about tasks. | Not built. They can be late or dropped, so that `received` could be false. |
| Keep the coflow until its stage ends. | Not built. A stage that waits for cores would hold a place, while the tasks on those cores wait for one. |
| **Have the executors give their own word.** | Chosen. |

**Fix.** The driver counts the copies of a ticket that it hands out. An executor whose stage rests, and has every block that it asked for, drops its copies and tells the driver. If all are back, the seal says `received`.
Nobody can then fetch under that ticket, and all that was fetched has arrived. A lost message or a missing block only withholds the word.

**Cost.** An executor asks for the ticket again after a rest of a second or two.

**What is left.** The agents' evidence still decides if an executor has died or stood still with a ticket, or a fetch has failed.

**Tests.** `aRestingStageIsReceivedOnlyIfEachCopyOfItsTicketIsBack`. We also had a real stage lose its cores after some fetches, while an agent's disk was wiped. Its coflow was unverified without the fix and complete with it, in one run each.
Four minutes of `TestResultsUnderRandomFaults` passed both with and without the fix, so that shows only that it broke nothing. We did not run the whole soak.

**Closed** by [the rule that only the job's word completes connections](../../decisions/only-the-jobs-word.md). No agent's disk matters any more. A stage whose job lacks its executors' word is unverified, which is true.
