# A Spark task that read on another thread hung (K3)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** A task that read over 48 MB of its input on a thread of its own waited for 10 minutes, with "a fetch belongs to no task", and then failed.

**Cause.** The plugin asked the current thread for its task, and Spark makes later fetches on whichever thread reads.

**Fix.** The plugin takes the task from the shuffle reader that makes the fetch. It asks the thread only for a fetch that comes from no such reader.

**Cost.** The plugin reads one more private field of Spark, which it looks up at start-up.

**Tests.** `TestATaskMayReadItsInputOnAnotherThread` in `internal/lab/spark`.
