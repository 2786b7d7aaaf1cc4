# Closing thousands of asyncio's sockets took minutes (T142)

2027-01-05

**Found by.** An independent reader.

**How it showed.** An independent reader of R33's fix closed 5,000 sockets of a Python block that asyncio had used. That took 198 s.

**Cause.** Closing a socket whose descriptor has been asked for looks for copies among all of the process's descriptors. asyncio asks for every socket's.

**Fix.** The event loop's own questions no longer count, since it makes no copies. The program's still do, also through `get_extra_info("socket")`. The 5,000 now close in 0.3 s.

**Cost.** None. A program that asks for each descriptor itself, or through `selectors`, still pays for a search at each close.

**Tests.** `test_only_a_socket_that_asyncio_has_shown_is_searched_for_copies`, which `TestHowAPythonBlockEnds` in `internal/agent/tunnel` runs.
