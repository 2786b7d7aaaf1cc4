# Most aborts of a wide task were not repeated (S22)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A task gave up 20,000 flows while a link was down. Only 4,096 of their readers were ever told.

**Cause.** An agent kept no more of a tenant's aborts [to send them again](an-abort-was-lost-with-its-link.md), whichever hosts they were for.

**Fix.** A tenant may keep as many as it leaves of a pool of 100,000, which is 50,000 when it is alone, and always 4,096. A reader whose abort falls beyond that waits until its coflow ends.

**Cost.** Up to about 30 MB more in an agent that is flooded with aborts.

**Tests.** `TestTheAbortsOfAWideTaskAreAllRepeated` in `internal/sched/host`.
