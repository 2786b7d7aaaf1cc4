# M5: One slow registration ended a quota

2027-01-09

**Found by.** An independent tester, on real processes.

**How it showed.** The agent paused for 0.4 s during an outage. Ten seconds later it admitted nothing more.

**Cause.** The client had given up on its ticket. The home settled that as it does a refusal, which stands for a recall.

**Fix.** Such a ticket is dropped. It keeps its one slot, since its caller might still redeem it, and the home asks for a new quota as soon as it can. The client also gives up on a slow home only once a leader has answered, so that one job does not wait out the outage either.

**Test.** `TestATicketThatNeverArrivedLeavesItsQuotaInUse` and `TestASlowHomeStillAdmitsDuringAnOutage` in `homes`, and `TestADroppedTicketCostsOnlyItsSlotAndOnlyUntilALeaderAnswers` in `home`.
