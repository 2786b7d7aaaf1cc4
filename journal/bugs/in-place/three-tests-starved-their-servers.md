# Three tests starved one another's servers (T34)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** Under the race detector, on four cores, `TestStarvedConnectionsKeepMoving` once saw stalls of 1.1 s. Other runs saw 0.3 to 0.98 s, both before and after the other fixes of that day.

**Cause.** Every long stall that we traced was the wait for a connection's first byte. Three subtests began together, each with 150 servers that fill their sockets with pseudo-random bytes, all in the test's own process.
We take those servers to have waited for a core.

**Fix.** The subtests run one after another. Their load and their limit are unchanged.

**Cost.** The test takes 30 s longer.
