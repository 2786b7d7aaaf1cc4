# A home admitted ahead of the queue

2027-01-09

**Found by.** An independent tester, by reading.

**How it showed.** In the test below, a home's question about its quota stayed unanswered while its tenant had a queue. A real home asks for 1 to 5 s at a time. So long it could admit ahead of the queue, or keep idle slots from it.

**Cause.** Only an agent's start or removal ended that wait.

**Fix.** A queued coflow ends it too, for its tenant's homes. One that is cut off still uses its slots, which were committed before the queue began.

**Test.** `TestAQueuedCoflowEndsAHomesWaitForNews` in `homes`.
