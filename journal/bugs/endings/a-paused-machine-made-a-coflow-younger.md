# A paused machine made a coflow seem younger (N84)

2027-01-05

**Found by.** An independent reader.

**How it showed.** A coflow completed although its entrance had rebooted since its registration. A follower's virtual machine had been paused across that reboot, and later led. An independent reader showed it with time namespaces.

**Cause.** [N60's fix](a-failover-forgot-how-old-a-coflow-was.md) took a coflow's age from the new leader's two clocks alone. But one pause, or one return to a saved state, stops or rewinds both.

**Fix.** A new leader asks the other voters for their clocks, and takes the greatest age that any gives. The age is unknown unless a majority, itself included, have times in the registration.
Until the answers have come, a coflow whose end depends on its age waits.

**Cost.** Such a coflow may end half a second later after a failover. N81 now also shows if too few of the other members' machines have run since the registration.

**Tests.** `TestALeaderWhoseClocksStoodStillHidesNoReboot` and the next in `test/clocks`, `TestAnotherMembersClockMakesAnInheritedCoflowOlderAndNeverYounger` in `internal/coordinator`,
and `TestAnInheritedCoflowWaitsForItsAgeOnlyIfThatMatters` in `internal/sched/plan`.
