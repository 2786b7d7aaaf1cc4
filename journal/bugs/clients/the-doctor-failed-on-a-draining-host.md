# The doctor failed on a draining host (D45)

2027-01-06

**Found by.** A tester of the operator's tools.

**How it showed.** On a healthy host that was drained, `doctor` took 33 s and exited 1.

**Cause.** It tried its test transfer, which such a host must refuse.

**Fix.** It skips that check, and says why.

**Cost.** None.

**Test.** `TestDrainWaitsForOpenFlowsAndRefusesNewOnes` in `test/e2e`.
