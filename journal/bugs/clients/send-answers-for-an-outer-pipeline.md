# `send` answers for an outer pipeline (QH5, open)

2027-01-09

**Found by.** An independent tester, who ran programs of 0.3.0.

**How it shows.** In `find | while read f; do gzip -c "$f" | shufflefair send; done`, a whole flow is aborted if `find` fails meanwhile.

**Cause.** `gzip` inherits the loop's input, and `send` [follows each producer's input](send-missed-deaths-in-its-pipeline.md). The kernel does not tell whether a process has read a pipe.

**Why it stays.** A shell's function that does read its input has the same processes and descriptors, and there the old rule lost data.

**Test.** `TestSendIgnoresTheFailureOfWhatFeedsItsLoop` is expected to fail.
