# A slow serial server fails a block (QG3)

2027-01-09

**Found by.** An independent tester of [QF5's fix](a-flushing-writer-hung.md), which caused it.

**How it showed.** Two asyncio uploads went to a serial server that works 9 s on each, and awaits no end. The block raised, and asked for `write_eof()`. Go has had the same since [the rule for ends](../../decisions/an-end-needs-a-word-or-no-reader.md).

**Cause.** The server's sockets look the same whether it works or waits for an end.

**Still open.** We kept QF5's fix, since its hang had no bound and no message. A job that ends each upload itself has neither.

**Test.** `TestASlowSerialServerThatAwaitsNoEndFailsNoBlock` is expected to fail.
