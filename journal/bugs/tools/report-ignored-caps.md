# ZO7: `report` ignored caps and minimums

2027-01-10

**Found by** a tester of the operator's tools.

**How it showed.** For a tenant capped at 10% it predicted 0.56 s. Under enforcement those coflows took 4.0 s.

**Cause.** The workload got only the tenants' names and weights.

**Fix.** It gets their minimums and caps, as parts of the simulated port, and so does `--export`. The simulation uses the cluster's `share_lag`. The leader's record of traffic has no urgencies, so those are still left out.

**Test.** `TestThePredictionObeysACap`.

**Cost.** The replay keeps the observed arrivals, so shuffles that ran in turn overlap under a cap. The tester's three are now predicted at 10.3 s, against the real 4.0 s. `TestShufflesThatRanInTurnArePredictedInTurn` shows that, and is expected to fail. No test shows the missing urgencies.
