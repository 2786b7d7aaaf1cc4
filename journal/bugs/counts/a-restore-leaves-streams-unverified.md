# A restore can leave a sound coflow of streams unverified (D230)

2027-01-09

**Found by.** The test of released backups, and a second reader of D121's fix.

**How it showed.** Coflows of streams were restored under new agents. All their flows arrived, and they ended unverified.

**Cause.** It is the price of [that fix](../../decisions/committed-before-it-starts.md): a new agent cannot say that its host had no connection.

**Fix.** None yet. A registration that rules connections out would close it.

**Cost.** None.

**Test.** `TestARestoredCoflowOfStreamsCompletesUnderNewAgents` in `test/members` is expected to fail.
