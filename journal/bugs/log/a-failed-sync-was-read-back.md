# A frame whose sync had failed was read back as durable (D1)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** A disk refused one write, and the member was restarted. It looked healthy and acknowledged more. After the next reboot its log was damaged, and `recover` refused it.

**Cause.** After a failed sync Linux keeps the pages as clean. The new process read the frame from the cache, and its own sync wrote nothing.

**Fix.** The cache of a segment is dropped before it is read, and before a failed write is repeated. At the start, the last whole frame is also written and synced again, for caches that cannot be dropped.
Snapshots, `member.json`, credentials, backups and the agents' files were safe already: each attempt writes a new file, which is renamed only after its sync has succeeded.

**Cost.** A start reads the log, some tens of MB, from the disk.

**Test.** `TestARestartAfterAFailedSyncLosesNothing` in `test/disks`.
