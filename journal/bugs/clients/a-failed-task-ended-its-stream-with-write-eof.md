# A failed task ended its stream with `write_eof` (K47)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A task of asyncio called `write_eof()` in `finally` while its writer still held bytes. Its server read a clean end after a part.

**Cause.** asyncio shuts such a socket down later, in a callback where no exception shows.

**Fix.** `write_eof` itself is watched, and resets the connection during an exception.

**Cost.** None.

**Tests.** The case `a_failed_task_ends_no_stream` of `TestHowAPythonBlockEnds`.
