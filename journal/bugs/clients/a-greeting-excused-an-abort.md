# A greeting excused an abort (S62)

2027-01-06

**Found by.** A tester of [K135's fix](the-next-connect-ended-a-childs-stream.md).

**How it showed.** A server greeted, half-closed, and read an upload. An asyncio job wrote half, read the greeting, and aborted its transport. The server read a clean end, and the coflow completed.

**Cause.** An abort was spared its reset if the server had answered and hung up. A greeting looks like an answer, and a server that has half-closed still reads.

**Fix.** An abort, or an error that asyncio cannot get over, resets every stream that the job has not ended.

**Cost.** A job that aborts after a whole exchange may now break its connection. It should call `close()` instead, or `accept_broken()`.

**Test.** `TestHowAPythonBlockEnds`: `an_abort_resets_a_stream_whose_server_has_greeted_and_hung_up`.
