# A hung disk held the lock on the credentials (D3)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** With the leader's disk hung and its credentials out of the page cache, nothing registered and it did not hand over. On a host, no new flow opened.

**Cause.** `trust.Node` reread its files under a lock that every ticket and handshake needs.

**Fix.** The files are read aside, by one goroutine at a time. Callers wait 100 ms for that, once, and then go on with the credentials in memory.

**Cost.** On a slow disk, new credentials take effect when the read ends, and not before the next handshake.

**Test.** `TestOneBadDiskStopsNoShuffle` in `test/disks`.
