# A long line hid the moves behind it (T113)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A pool's owner sent `move` and wrote. The connection broke, and the coflow completed without those bytes.

**Cause.** A move has no answer, so its program may have written before the agent looks at it. But the agent stopped reading at a line of over 16 kB.

**Fix.** Such a line still ends the pool, but the orders behind it are read first.

**Cost.** None.

**Tests.** `tunnel`: `TestAMoveCountsAfterALineThatIsTooLong`.
