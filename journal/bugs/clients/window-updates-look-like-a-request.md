# A whole gRPC download fails its Go block (ZE9, open)

2027-01-10

**Found by.** A tester of the clients.

**How it shows.** 36 of 300 blocks in place failed with "a request unanswered", though each had read its whole stream.

**Cause.** `isAnswered` takes any write of over 128 bytes for a request, and gRPC puts several window updates into one write.

**Still open;** no fix was built. A larger bound would let a larger lost request pass for none, and TLS hides the frames.

**Test.** `TestABatchOfWindowUpdatesIsNoRequest` is expected to fail. It passes with three updates in place of twelve.
