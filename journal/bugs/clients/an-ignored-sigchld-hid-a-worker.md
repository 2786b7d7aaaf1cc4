# An ignored SIGCHLD hid a background worker (QC14)

2027-01-09

**Found by.** An independent tester.

**How it showed.** As [QB5](a-background-worker-was-cut-short.md), in a job that ignores SIGCHLD.

**Cause.** The close searched for a worker only if the account of reaped children had changed. The kernel keeps none for such a job.

**Fix.** Such a job searches at each close of a socket that a child could have had, and pays for that each time.

**Test.** The case `a_worker_is_not_cut_short_though_its_job_ignores_sigchld`.
