# A stream waits for a peer that it never met (U16)

2027-01-09

**Found by.** A reader who listed what the journal already knew.

**How it shows.** A writer's host dies for good before the reader's agent has heard of the flow. The reader waits until its context or its coflow ends.

**Cause.** Only the dead host knew of that writer. To all others it looks like a task that has yet to start.

**Still open.** No fix was built. A time-out would fail every reader whose writer is merely late, and committing each flow's opening would stop transfers in an outage.

**Test.** `TestAReaderHearsOfAWriterWhoseHostDiedBeforeTheyMet` is expected to fail.
