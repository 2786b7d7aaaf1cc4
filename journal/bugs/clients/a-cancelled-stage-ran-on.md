# A stage ran on after its coflow was cancelled (K27)

2027-01-05

**Found by.** Someone who read the code; the record does not say who.

**How it showed.** By reading. Cancelling a coflow should cancel its stage, but a stage whose tasks had all their blocks ran to its end.

**Cause.** Only a fetch could notice the cancellation.

**Fix.** Every 3 s the driver asks for the state of each running stage's coflow, and cancels the stage of one that is cancelled.

**Cost.** That call, which waits for up to 2 s.

**Test.** `CoflowsTest.aCancellationStopsAStageThatFetchesNoMore`, in the plugin.
