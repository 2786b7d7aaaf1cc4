# A restart forgot that a host had left (D81)

2027-01-06

**Found by.** A tester of [D43's fix](a-host-that-had-left-took-uploads.md).

**How it showed.** The agent of a removed host had been told so, and was restarted. It took an upload before it had reached a coordinator, and that coflow completed with nothing read.

**Cause.** It had kept the word only in memory.

**Fix.** It leaves a file `revoked` in its data directory, which a lease removes.

**Cost.** That file.

**Test.** `TestAHostThatHasLeftTheClusterTakesNoConnection` in `test/members`.
