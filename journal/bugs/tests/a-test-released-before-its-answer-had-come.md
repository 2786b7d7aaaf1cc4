# A test released its claim before the answer had come

2027-01-10

**Found by.** A loop of the quick tests on crowded cores, in one run of four.

**How it showed.** In `TestACoflowWaitsForItsProgramsToRead` a server wrote, and its client released the claim at once. The coflow ended although the client had read nothing.

**Cause.** Since [one cursor gives each byte one owner](../../decisions/one-cursor.md), a release keeps only those of the server's bytes that have arrived or been announced. The test was older, and took for granted that a write is announced before it returns.
In a loop of just those steps, one claim in about 150 counted no byte, as specified. The bytes all arrived.

**Fix.** The test waits until a byte lies in the client's socket, and leaves it unread. None of over 400 claims then lacked a byte. Its checks are the same.

**The same mistake elsewhere.** `TestUsageHasNothingTwiceOfACancelledClaimThatARestartHasPartedFromTheNext` needs its first claim to outlast its release, and now waits too.

**Cost.** None.
