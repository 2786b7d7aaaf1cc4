# Marks were never synced (N32, in part)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A flow within one host lost its reader and its last marks to one loss of power, and its count stayed short.

**Cause.** Marks and acknowledgements were appended to the file `acks`, which was synced only when it was written anew.

**Fix.** A goroutine syncs the file after each append, with 50 ms between two syncs, or four times as long as the last took, up to 250 ms. It holds no lock, and nothing waits for it. A failed sync has the file written anew.

Twelve cuts each, at some time after the read, of an ext4 on an emulated drive:

| cut after | short counts before | now |
| --- | --- | --- |
| 0 ms | 12 | 12 |
| 20 ms | 12 | 7 |
| 70 ms | 12 | 0 |

**What is left.** A cut before the sync, which stays a known issue. Only a reader that waits for the sync would be safe from that. Every exchange of every flow would then take a flush, and a slow disk would stall flows.

**Cost.** A busy agent syncs up to 20 times a second. A delivery took 0.23 to 0.25 ms in the median and at most 3.6 ms, whether flushes took 1, 10 or 300 ms, which is no more than before.
A file system may still make an append wait for its journal. The reader then waits for at most 50 ms, as for any late append.

**Tests.** `TestAppendedMarksAreSynced` and `TestAFlowGoesOnWhileASyncHangs` in `test/disks`. `TestACountSurvivesAPowerCut` cuts at once, and is still expected to fail.
