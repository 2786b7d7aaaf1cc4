# The upgrade doubled a crowded host's uploads (XE1)

2027-01-10

**Found by.** The second reader of the cursor.

**How it showed.** A cluster of 1,000 hosts was upgraded from 0.4.0 by the book, while one coflow had 200 claims open. They moved 10,203,600 bytes, and the count and `usage` had 20,205,200 for good.

**Cause.** A sink counts for the larger of its sum and its watermarks, and the sinks are added up. A crowded server of 0.4.0 had logged its uploads in its own sum.
[The cursor](../../decisions/one-cursor.md) kept the watermarks' numbers, but filed them under the client's new sink of uploads. Our upgrades had never had a crowded host.

**Fix.** A watermark keeps the sink under which it was numbered. One of protocol 14 stays in its receiver's.
The notes of claims that had just ended had the same mistake, also for a download in a server's note. Such a note now says which of its watermarks is an upload of this protocol.

**Cost.** No sum can stand in for those watermarks, so a crowded host tells each as it rises, within its tenant's rate. That ends with the claims that have lived through the upgrade.

**Test.** `TestAnUploadThatBeganUnderProtocol14IsNotAddedToItsReceiversSum`, which counts 120,000 of 80,000 bytes without the fix. It covers the core. The whole upgrade was run with 0.4.0's own binary, and is exact.
