# One caller's word ended another's wait (T104)

2027-01-05

**Found by.** An independent reader.

**How it showed.** An independent reader attacked the fixes of [T71](a-server-answered-after-the-seal.md) and [T72](one-callers-word-excused-anothers-loss.md). On real processes, a coflow completed with a loss.

**Cause.** One caller's `accept_broken` reached the agents of those who share its name. They stopped waiting for a late answer in place.

**Fix.** A host hears that word only once it holds for that host.

**Cost.** None.

**Tests.** `inplace`: `TestAnotherCallersWordEndsNoWaitForALateAnswer`.
