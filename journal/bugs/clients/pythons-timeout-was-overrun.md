# A timeout of one second took fifteen (Q5)

2027-01-09

**Found by.** An independent tester of the clients.

**How it showed.** `coflow(timeout=1)` took 12 s with no coordinator. With its agent paused it took 15 s, and raised `no_agent`.

**Cause.** The deadline was looked at only between calls. Cleaning up then made more calls, with limits of their own.

**Fix.** Each step of a try gets what is left of the deadline, in `connect` too. A block with a timeout cancels in a thread, and waits one second for that. Both cases now raise `TimeoutError` after 2.0 s.

**Cost.** A slow first try that used to succeed after its timeout now fails. A process that exits at once may leave a queued registration to expire.

**Test.** `TestHowAPythonBlockEnds` and `TestHowAPythonBlockEndsInPlace`: `a_timeout_ends_each_call_to_an_agent_that_stands_still`.
