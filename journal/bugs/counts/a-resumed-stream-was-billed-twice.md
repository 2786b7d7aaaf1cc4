# ZC13: A stream that resumed was billed twice

2027-01-10

**Found by** a tester of the core.

**How it showed.** A retry ran after its coflow's count had settled, and its reader's agent restarted eight times. `usage` had 0.3 to 0.6 MB too many.

**Cause.** The agent added up what it received. The stream went on from what the reader held, so the next agent received and added the rest again. Standing streams had the same fault, which nobody had seen.

**Fix.** Two rules are needed, and neither does alone.

- The book says up to which offset it has each open stream's bytes, in the same save as the bytes. The next agent adds only what lies beyond both that and what the reader holds.
- Bytes are told to the log only once the reader holds them, or the stream has rested for a second. A report could otherwise leave before the disk has its offsets.

The second rule first had no second of rest. `TestARetryAfterTheCompletionIsCounted` then failed: a reader need not say that it holds the last bytes of an open stream, so those were never billed.
With the rest, an agent that has lost its book gives up one window of each resumed stream, on a day that is a gap anyway. A disk that goes back by over a second, to an earlier offset of a stream whose reader is stalled and outlives that, can still have one window billed twice (LG1).

Billing only what is held, with no offsets, was the first idea. It never doubles, but loses what is in the reader's socket at every restart, even a graceful one.

**Test.** `TestAStreamThatResumesIsBilledOnce` in `sched/host`: late and standing streams, with a stop, a kill and an old disk. `TestAnOpenStreamIsBilledThoughItsReaderDoesNotSayWhatItHolds`.

**Cost.** A save has about 25 more bytes for each open stream that is billed so. A stream's last bytes may enter `usage` a second later.
