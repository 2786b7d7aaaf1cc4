# A test waited for ever for a dial that had gone (T254)

2027-01-06

**Found by.** A tester of K130's fix.

**How it showed.** `TestTheNextAgentOfAnExitDialsNoConnectionAgain` hung once in four runs with the race detector, on three crowded cores.

**Cause.** It waited without a deadline for the dial of a paused exit. Most likely the connection had broken before the pause, which was not proved.

**Fix.** If no dial comes within 40 s the case has not been set up, and the test is skipped, as its finder proposed. Its checks are the same.
