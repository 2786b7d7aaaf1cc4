# After a block, asyncio's next connection hung (Q2)

2027-01-09

**Found by.** An independent tester of the clients.

**How it showed.** A block ended with a writer open. The loop's next connection never read its answer, or was refused as used by a transport. From Python 3.12 on, a writer that had read its whole answer failed its block.

**Cause.** The block closed the descriptor under a live transport, as in [Q1](a-tls-socket-wrote-into-another-flow.md). It also counted calls of `fileno`, and took one back for a transport. Newer loops call it twice.

**Fix.** The descriptor stays open, and the transport sees a reset or the end. Nothing is counted: a transport that is watched leaves the socket as it was before the loop took it.

**Test.** `TestHowAPythonBlockEnds` and `TestHowAPythonBlockEndsInPlace`: `a_loop_works_on_after_blocks_that_left_its_writers_open`.
