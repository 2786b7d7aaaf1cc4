# A complete coflow showed less than its flows had (N5)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** A coflow whose receiver was cut off completed with 0 bytes after a failover, and with too few if an aborted attempt had gone elsewhere.

**Cause.** Checkpoints had the names of finished flows and not their sizes. And the final count was the larger of two totals, the receivers' and the sizes', when each lacked something else.

**Fix.** An acknowledgement's size is [a mark](counts-stayed-short-after-reboots.md) like any other, and is saved with its name. The simulator's audit now checks every complete coflow against its flows' sizes.

**Cost.** None beyond that of marks.

**Tests.** `TestACompleteCoflowShowsItsSizes` and `TestAnAbortHidesNoFinishedFlow` in `test/blackbox`.
