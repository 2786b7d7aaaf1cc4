# A provisional seal awaited its own caller (QH1)

2027-01-09

**Found by.** An independent tester, who ran programs of 0.3.0.

**How it showed.** A program sealed with `provisional`, and meant to close its connections next. It got `no_coordinator` for ever. With `accept_broken`, an accepted end gave `coflow_closed`.

**Cause.** The agent held that answer until the coflow was complete, since the Python package of 0.3.0 takes it for `delivered` (AB2).

**Fix.** It does so only if the seal also says `received`, as that package's always does. Any other is answered once it is committed.

**Test.** `TestAProvisionalSealWithoutReceivedAwaitsNoConnection`.
