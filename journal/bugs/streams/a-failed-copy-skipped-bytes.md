# After a failed copy a reader skipped bytes (S8)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** A program's disk was full once. It made room and copied again, and got a clean end with 74 kB missing.

**Cause.** `Reader.WriteTo` took a batch of bytes, and dropped what its destination had not taken.

**Fix.** It puts those bytes back, also after a short write or a panic. The next read starts at the first byte that was not written.

**Cost.** None.

**Tests.** `TestACopyThatIsResumedSkipsNothing` in `test/streams`, and `TestWhatAFailedCopyHasNotTakenCanStillBeRead` in `internal/net/stream`.
