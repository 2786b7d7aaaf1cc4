# A slow serial server fails a block (QG3)

2027-01-09

**Found by.** An independent tester of [QF5's fix](a-flushing-writer-hung.md), which caused it.

**How it showed.** Two asyncio uploads went to a serial server that works 9 s on each, and awaits no end. The block raised, and asked for `write_eof()`. Go has had the same since [the rule for ends](../../decisions/an-end-needs-a-word-or-no-reader.md).

**Cause.** The server's sockets look the same whether it works or waits for an end.

**Fix.** The kernel does know: a blocked read, a `select` and an epoll each leave an entry in the socket's wait queue. The far agent looks at that with a small BPF program, and calls a server with an empty queue idle only after five minutes.
That can only put a reset off, so it ends no stream cleanly. A longer fixed wait was not built, since it would slow every real standoff's error, and still fail a slower server.

**Cost.** A job that lacks a `CloseWrite` hears so after five minutes, if its server keeps the socket and never waits on it.

**Still open** for a server that keeps its sockets in an epoll while it works, as Go's do, for longer work, and for an agent without its capabilities. We kept QF5's fix, since its hang had no bound and no message. A job that ends each upload itself has neither.

**Tests.** `TestABlockWaitsForASerialServerThatIsAtWork` and `TestOnlyASocketThatNobodyAwaitsHasNone`. `TestASlowSerialServerThatAwaitsNoEndFailsNoBlock`, whose server is in Go, is expected to fail.
