# YO5: A history whose disk hung was not failing

2027-01-10

**Found by** a tester of the operator's tools.

**How it showed.** The records' own disk was frozen for a minute. Nothing was stored, but `history_failing` stayed 0 and the log was silent.

**Cause.** The store noted a problem only when a write returned.

**Fix.** A load or a parcel that takes 20 s is a problem too, until the queue has been written.

**Test.** `TestAStoreWhoseDiskHangsSaysThatItIsFailing` in `history`.

**Cost.** One timer for each round of writes.
