# A failed try ended cleanly when its job went on (K91)

2027-01-06

**Found by.** A tester of the clients.

**How it showed.** A Python upload failed half-way, and its job caught the exception and sent it again. When the block ended, the first try's server read a clean end after half of the bytes, and so could overwrite the good copy.

**Cause.** The block saw an exception only in the `close` of the socket itself. It missed that of a TLS socket, of an asyncio transport and of a socket's file, and a transport's `abort`. Such a socket waited for the block's end, and then counted as whole.

**Fix.** Each of those now resets the connection. After a file's close the socket stays usable, and is reset when it ends. An `abort` is spared if the stream had been ended. Until [S62](a-greeting-excused-an-abort.md) it was also spared if the server had answered and hung up.

**Cost.** A job that closes so under an exception, and goes on, must now call `accept_broken()`, as with a plain socket.

**Test.** `TestHowAPythonBlockEnds`: `a_try_that_fails_is_reset_although_the_job_goes_on`, and its twin for TLS.
