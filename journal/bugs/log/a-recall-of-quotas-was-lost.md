# A recall of quotas could be lost

2027-01-09

**Found by.** CI.

**How it showed.** `TestAQueuedCoflowEndsAHomesWaitForNews` failed under the race detector, in 2 of 18 runs on crowded cores. The home's poll was answered, but with no recall.

**Cause.** A queued coflow woke the polls, and each answer was then made from the registry. Another home could have heard first, and its release have emptied the queue. The slower home then went on admitting until the next coflow was queued.
By reading, a deposed leader gave the same empty answer.

**Fix.** A poll that a queue has woken is always told of a recall. One whose term ends is sent on to the next leader.

**Test.** That one, unchanged, in `internal/agent/homes`.
