# A restore can leave a sound coflow of streams unverified (D230)

2027-01-09

**Found by.** The test of released backups, and a second reader of D121's fix.

**How it showed.** Coflows of streams were restored under new agents. All their flows arrived, and they ended unverified.

**Cause.** It is the price of [that fix](../../decisions/committed-before-it-starts.md): a new agent cannot say that its host had no connection.

Any agent that had ever had a connection, of whichever coflow, had the same effect.

**Fix.** For the second cause, an agent remembers its last 50,000 or more coflows with connections. Leases name the revived coflows of streams, and only those count.

**Cost.** Up to 100,000 IDs in an agent's memory.

**What is left.** An agent that has restarted, is away, or has seen a host leave still leaves them unverified. So does one that had a connection of another revived coflow of streams.
Two fixes were not tried. An agent could hand the set to its successor in the memory directory, which covers restarts but no reboot. A registration that rules connections out would close all of it.

**Test.** `TestOnlyConnectionsOfARevivedCoflowCastDoubtAfterARestore` in `internal/sched/host`. `TestARestoredCoflowOfStreamsCompletesUnderNewAgents` in `test/members` is expected to fail.

**Closed** by [the rule that only the job's word completes connections](../../decisions/only-the-jobs-word.md). A ticket for streams opens no connection, so a restore can hide none.
