# A reset met the next request (T202)

2027-01-06

**Found by.** A tester of [K93's fix](a-client-wrote-on-after-its-server-had-closed.md).

**How it showed.** A client sent its next request within 3 ms of reading its server's last answer. Of 1,016 such writes that succeeded, 14 were lost in a coflow that completed.

**Cause.** K93's fix left a moment between the agent's last look and its reset. We had taken that for too short to matter. But the client's read starts both that look and its own next write.

**Fix.** The agent first waits 200 ms for the owner's order, and its last look is a quicker one. The moment remains, as K100, but no longer follows the read.

**Cost.** A client that waits for its server's close sees it 200 ms later, unless it is parked. If its agent stops or dies in that time, its coflow fails.

**Test.** `TestAClientIsNotResetJustAsItWritesItsNextRequest` in `internal/agent/tunnel`.
