# A background worker's upload was cut short (QB5)

2027-01-09

**Found by.** An independent tester of the clients' fixes.

**How it showed.** A shell left a worker behind with the socket. The server read 1,000 of 2,000 bytes and a clean end, and the coflow was complete.

**Cause.** Only living children counted as the socket's other users.

**Fix.** If a child has been waited for since the socket was made, and could have had it, the close searches `/proc`. A worker of another user is not found.

**Cost.** Such a close reads every descriptor that its user may see.

**Test.** `TestHowAPythonBlockEnds` and `TestHowAPythonBlockEndsInPlace`: `a_worker_that_outlives_its_launcher_is_not_cut_short`.
