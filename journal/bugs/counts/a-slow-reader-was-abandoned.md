# A slow reader's coflow was abandoned while it read (N12)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** With an idle time-out of 8 s, a program that read a steady 20 kB/s had its coflow failed as abandoned, and its flow cut off. With the default of ten minutes it takes a reader that is 75 times slower.

**Cause.** The leader saw only bytes that crossed a port. A stream's reader makes room for more after each 256 kB or so, and a tunnel's sockets after a megabyte or more. A flow that had arrived whole never moved again.

**Fix.** A stream's reader tells its agent at least once a second that it reads. For a tunnel the agent asks the kernel every 2 s, as it did already. If nothing else of the coflow has moved on that host, the next report says that it is being read.

**What remains.** The leader does not learn of reads on a host that is cut off from it. Reads in place and in other namespaces [came later](../endings/the-end-of-a-reader-went-unseen.md).

**Cost.** A new column in reports, and one look at the clock for each read.

**Tests.** `TestASlowReaderKeepsItsCoflow` in `test/blackbox`. It also checks that the coflow is abandoned once the reader stops.
