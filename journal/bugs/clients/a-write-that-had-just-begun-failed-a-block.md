# A write that had just begun failed a Go block

2027-01-10

**Found by.** CI, in one of 150 blocks of `TestGosCoflowCarriesHTTPS`, under the race detector.

**How it showed.** After a whole exchange of HTTPS without keep-alives, the block failed with "its last write or copy failed or outlasted the job", and reset the connection.

**Cause.** net/http hands its caller the end of the answer, and only then writes TLS's closing message, in a goroutine of its own. The block waited until no write was under way, made a system call, and then looked again.
A write that began between those two looks passed for one that had outlasted the whole second of patience. Any frame of HTTP/2 could do the same. There were two more gaps of that kind:

- A write saw that its connection was open, and counted itself only afterwards. So it could begin after a close had waited for the last one.
- All connections share one second, and a wait for the agent's verdict on one that had been reset used it up for the rest.

**Fix.** The wait and the verdict are one step, under the connection's lock. A write looks for a close under that lock too. The agent's verdicts are awaited last.

**Not chosen: to overlook short writes.** An upload in small records that is blocked would then end cleanly. As it is, no stream ends cleanly that could not have done so before.

**Python** also looks twice, but has no such fault. Its block ends no socket that was left open, and TLS there writes only in the program's own calls. A write that begins during the program's close is one that the close cuts off.

**Test.** `TestAWriteThatALibraryBeginsAsItsJobReturnsBreaksNothing` in `client` failed in 10 runs of 10, by its sixth round, and now passes 40 of 40.
A search for others of the kind found none in 6,300 blocks. It mixed HTTP, HTTPS and HTTP/2, three sizes of body, one to four requests at once, and four ways to close.
