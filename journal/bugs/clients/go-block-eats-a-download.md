# A Go block discards what a goroutine is still reading (GB4)

2027-01-09

**Found by.** An independent tester, at `ae6a1303`. Nobody has compared it with 0.3.0.

**How it showed.** A goroutine still reading when its Go job returns gets part of a 5 MB download, and then a clean EOF; the block is complete. 11/25 in place, 8/25 in tunnels.

**Control,** which passes: the job waits for its reader.

**Cause.** The block discarded from the descriptor that the job still read. It did the same to whoever had a copy from `File`.

**Fix.** The job's descriptor is closed first, so its reader gets an error, and the block fails if it has discarded what that reader wanted. Nothing is ever taken from a socket that has a copy: an unread byte breaks it.

**Test.** `TestAReaderThatOutlastsItsGoJobGetsNoShortCleanEnd`.
