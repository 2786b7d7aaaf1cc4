# A lost pod was sent old grants (T359)

2027-01-09

**Found by.** `TestNothingRunsFreeTowardsAPodThatHasLostItsInterface`, twice, on crowded cores.

**How it showed.** Writers sent 90 and 104 KB towards a pod that had gone while its agent was dead. The test allows 25.

**Cause.** The floor gave idle connections standing grants of 200 ms, which is 133 KB there. That took a pod that outlived its agent by over 100 ms, as on crowded cores. Nothing took them back when the claims ended.
With 150 or 300 ms in between, three runs of eight sent 118 to 134 KB. With 600 ms none of four sent anything, probably since a review had recalled the grants. That is why our first attempts did not show it.

**Fix.** The floor gives none. Earlier ones expire when it begins, and a connection whose peer is lost gives up the rest. See [A grant counts until it is used or has expired](../../decisions/grants-count-until-they-expire.md).

**Test.** `TestGrantsExpireWhenTheirAgentDies`, in which no agent is left to recall them.
