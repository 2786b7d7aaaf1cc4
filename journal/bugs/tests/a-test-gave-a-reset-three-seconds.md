# A test gave a reset three seconds that takes over one (T253)

2027-01-06

**Found by.** A tester of A150's fix.

**How it showed.** `TestAClientIsResetWhenItsParkCrossesItsServersClose` timed out once in four runs with the race detector, on three crowded cores.

**Cause.** Its 3 s date from when it was expected to fail, and only kept it short. The fix looks at a parked connection once a second, and no document promises a time.

**Fix.** It waits for 30 s, as its twin does. Without A150's fix the reset takes five minutes, so the test shows that bug as before. The tester, who wrote neither, accepted the change.
