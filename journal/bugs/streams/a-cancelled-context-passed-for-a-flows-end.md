# A cancelled context passed for a flow's end (S50)

2027-01-06

**Found by.** The author of T220's fix, by reading.

**How it showed.** A Go task read a part of a flow, and then `io.EOF`, so `io.Copy` and `io.ReadAll` succeeded. Its context had been cancelled with the cause `io.EOF`. An `errgroup` does that when another of its tasks returns that error. The writer did fail.

**Cause.** A stream whose context has ended fails with that context's cause, whatever it is.

**Fix.** A cause that is or wraps `io.EOF` is only quoted, in an error that matches the context's own. So is `io.ErrUnexpectedEOF`, which a loop of `io.ReadFull` takes for a short last block, as a tester of this fix pointed out.

**Cost.** None.

**Test.** `TestAContextThatEndsBecauseOfAnEOFEndsNoFlowCleanly` in `internal/net/stream`.
