# A Python block succeeded with bytes in a wrapper (K16)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A Python block succeeded with bytes in the file of a TLS socket, or in an asyncio writer. The server read a part, and then a clean end.

**Cause.** It could not see those buffers.

**Fix.** It asks the garbage collector for the files of a wrapped socket that is still open, and flushes them. An asyncio writer holds bytes just when its last `send` was short; the block then resets it and raises.

**Cost.** See [the review that found it](more-ways-to-a-short-clean-end.md).

**Tests.** The cases `bytes_in_a_wrapped` and `bytes_in_an_asyncio` of `TestHowAPythonBlockEnds`, in `internal/agent/tunnel`.
