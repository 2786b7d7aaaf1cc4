# A timeout of zero hid a cancelled write (QB3)

2027-01-09

**Found by.** An independent tester of the clients' fixes.

**How it showed.** [Q7](a-shutdown-hid-a-cancelled-write.md) remained with `settimeout(0)`.

**Cause.** Only `setblocking` began to watch the loops.

**Fix.** `settimeout` does too, and so every `connect`.

**Test.** `TestHowAPythonBlockEnds` and `TestHowAPythonBlockEndsInPlace`: `a_cancelled_write_is_seen_after_a_timeout_of_zero`.
