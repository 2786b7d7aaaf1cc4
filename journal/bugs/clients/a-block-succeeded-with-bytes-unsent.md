# A block succeeded with bytes unsent or unread (K2)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** A Python block wrote to a socket's `makefile("wb")` and succeeded, while its server read a clean end after no bytes. It also succeeded when the server closed without reading.

**Cause.** The block half-closed the socket and flushed none of its files. The agent confirmed a direction once it had written to the server's socket.

**Fix.** A socket remembers its files, and the block flushes them before it half-closes. A flush that fails resets the socket and fails the block. The agent confirms only what the server has read.

**Cost.** None. The buffers of a TLS socket's file and of an asyncio writer were [mended later](a-python-block-succeeded-with-bytes-in-a-wrapper.md) (K16).

**Tests.** `TestHowAPythonBlockEnds`, in the cases `bytes_in_a_sockets_file`, `success_means` and `a_server_that_hangs_up`.
