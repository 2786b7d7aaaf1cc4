# A failed Python job ended its TLS stream cleanly (K25)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A task of asyncio failed, and closed its TLS writer on the way out. The server read TLS's clean end after a part.
So it did when the garbage collector closed that writer, and when a failing job called `unwrap` or `shutdown` on a TLS socket.

**Cause.** The block kept back only TCP's end, and only through its own socket object. TLS's closing message is data to that, and a TLS socket no longer uses it.

**Fix.** The socket finds the object of the standard library that takes it over, and puts the same rule before the calls that end TLS: with a new exception in flight they reset the connection.
A writer that is closed by the collector sends no closing message, and its TCP end waits for the block's success.

**Cost.** A program that leaves its TLS writer to the collector ends without TLS's closing message, as one that only closes a TLS socket always has.
For asyncio the fix names one private method, `_start_shutdown`. It was run on Python 3.11 only.

**What no block can know.** Another library's TLS, or another event loop's, writes to the descriptor by itself, and what it writes is data like any other.

**Tests.** The cases `a_failed_task_of_asyncio`, `only_a_job_that_succeeds`, `a_failed_job_shuts_no` and `the_collector_ends_no` of `TestHowAPythonBlockEnds`.
