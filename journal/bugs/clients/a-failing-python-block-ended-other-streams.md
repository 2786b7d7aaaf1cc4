# A Python block that had to fail still ended its other streams

2027-01-09

**Found by.** The developer, on looking for Go's Q8 in Python.

**How it showed.** A block held one stream's end, and a later connection was left open or had been reset. The first server read a clean end, and the block raised.

**Cause.** The block judged and ended each connection in turn.

**Fix.** It judges them all before it ends any.

**Test.** `TestHowAPythonBlockEnds` and `TestHowAPythonBlockEndsInPlace`: `a_block_that_must_fail_ends_no_other_stream`.
