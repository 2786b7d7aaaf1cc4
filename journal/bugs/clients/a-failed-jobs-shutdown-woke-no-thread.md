# A failed job's shutdown woke no thread (K48)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A Python job failed, called `shutdown` in `finally` to wake its reading or writing thread, and waited for that thread. It hung until the coflow was abandoned.

**Cause.** [Such a `shutdown` closes the descriptors](a-failed-job-ended-its-streams-cleanly.md), to reset the socket. But a thread that waits in a socket keeps it open, and no close wakes it.

**Fix.** On Linux a reset first disconnects the socket, with a `connect` to no address. That wakes every thread, and sends the reset at once, whoever else holds the socket. A forked process does not do it.

**Cost.** The package loads `ctypes` at its first reset.

**Tests.** The case `a_failed_jobs_shutdown` of `TestHowAPythonBlockEnds`.
