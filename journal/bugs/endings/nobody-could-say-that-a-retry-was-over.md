# Nobody could say that a retry was over (N40)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A speculative reader left, and its agent lost its disk. The coflow failed although nothing was lost.

**Cause.** Only that agent could have said that [the retry was over](../counts/a-reader-that-left-in-a-restart-failed-its-coflow.md).

**Fix.** Every agent tells every leader of the retries that it has readers for. The leader drops one once its host's new agent has reported for 10 s without it. If only a checkpoint knows the retry, every host must have.

**Cost.** Such a coflow ends 10 s later.

**Tests.** `TestARetryIsOverOnceNoHostHasItsReader` in `internal/sched/plan`.
