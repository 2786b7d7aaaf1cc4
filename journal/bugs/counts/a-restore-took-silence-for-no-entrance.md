# After a restore, silence passed for no connection (D121)

2027-01-09

**Found by.** A tester of restores.

**How it showed.** A coflow lost an upload after a backup. That was restored while the entrance stayed away, and a seal of streams completed the coflow.

**Cause.** The leader waited 3 s for hosts to object. They remembered only 1,024 coflows, on a disk that could be lost.

**Fix.** Every host must answer, and be able to say that it has had no connection. See [the decision](../../decisions/committed-before-it-starts.md).

**Cost.** After a restore, a sound coflow of streams is unverified if any host is silent, has restarted or has been an entrance.

**Test.** `TestNorDoesOneAfterWhichTheAgentsStayAway` in `test/members`, and `TestARevivedCoflowOfStreamsNeedsEveryHostsWord` in `internal/sched/plan`.
