# A cancelled write of asyncio ended cleanly (K46)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** asyncio's `sendfile` was cancelled half way, or its `sock_sendall` on a socket that had been made non-blocking outside a task. The job went on, the server read a clean end, and the coflow completed.

**Cause.** The first writes to the bare descriptor. The second was taken for the program's own `send`, which may be short.

**Fix.** A `send` that asyncio makes is watched wherever the socket was set up. When asyncio's `sendfile` asks for the descriptor, the socket notes its future, and is reset unless that has finished. Both go by names within CPython's asyncio.

**Cost.** A look at the caller in each `send`.

**Tests.** The case `a_cancelled_write` of `TestHowAPythonBlockEnds`.
