# A late retry did not outlast a restart of its writer's agent (ZC10)

2027-01-10

**Found by.** A tester of the core, also twice under random faults.

**How it showed.** Both ends of a retry opened together after the completion, while the writer's agent was down for 8 s. Both failed.

**Cause.** The reader's agent gave the writer 5 s to come, although a writer waits a minute for its own agent.

**Fix.** A reader gets that minute. A writer still waits 5 s for its reader, since the agent that it has reached is the reader's own.

**Test.** `TestALateReaderDoesNotWaitForEverForItsWriter` in `sched/host` now demands both that the reader waits and that it gives up. It had pinned the 5 s.

**Cost.** A late reader whose writer never comes fails after a minute, and a listener of that coflow on its host ends no sooner.
