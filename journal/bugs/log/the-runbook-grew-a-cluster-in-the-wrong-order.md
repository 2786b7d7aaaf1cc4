# The runbook grew a cluster of one in the wrong order (OC6)

2027-01-09

**Found by** an independent tester.

**How it showed.** The restarted member did not lead, and `member add` timed out.

**Cause.** That member waits for every newcomer that it lists, since the cluster may have grown without it. The runbook started and added them one at a time.

**Fix.** It now starts all first, as the tester's control did. The guard stays, because without it an old image could lead a second cluster. No test reads the runbook's words.
