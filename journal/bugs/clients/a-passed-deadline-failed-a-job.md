# A deadline that had passed failed a job (K98)

2027-01-06

**Found by.** A tester of the clients.

**How it showed.** A Go job set a deadline on its connection, wrote, and returned nil after that deadline. Its coflow was cancelled, since the server's answer was never read.

**Cause.** `Coflow` discarded that answer under the job's deadline.

**Fix.** It clears the deadline first.

**Cost.** None.

**Test.** `TestADeadlineThatHasPassedFailsNoJob` in `internal/agent/tunnel`.
