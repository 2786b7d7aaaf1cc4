# A killed survivor was not replaced (T111)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** An independent reader.

An independent reader found this in [the survivor](a-move-died-with-its-agent.md).

A survivor that was killed alone was not replaced while any pool was open, so on a host with Spark hardly ever. Now another starts after 250 ms and is given the pools.
It writes no findings unless it has had them all. A port that was already idle is not handed over, and a crash fails its coflow.

**Cost.** None.

**Tests.** `tunnel`: `TestASurvivorThatIsKilledIsReplaced`.
