# A dropped file ended a failed stream (K92)

2027-01-06

**Found by.** A tester of the clients.

**How it showed.** A Python job closed its socket and kept a file of `makefile`, as `http.client` does. It failed half-way through writing, and its server read a clean end.

**Cause.** The file's finalizer closed the socket for good. No exception shows there, so that passed for a close in good order.

**Fix.** A writing file that was dropped, and not closed, leaves the end of the stream to the block.

**Cost.** The server of such a stream sees its end only when the block succeeds.

**Test.** `TestHowAPythonBlockEnds`: `a_file_that_is_dropped_ends_no_stream_of_a_failed_job`.
