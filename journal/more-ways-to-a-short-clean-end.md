# More ways in which a block ended a part cleanly (K15, K16, K20 to K22)

2027-01-05

An independent reader attacked [the fix of K1](a-failed-job-ended-its-streams-cleanly.md). In each case below a server read a part and then a clean end.

| ID | how it showed | cause | fix |
| --- | --- | --- | --- |
| K20 | A Go job failed and closed a connection from `DialContext`, whose server had acknowledged a piece, or had greeted and half-closed. | Any answer was taken to mean that the upload was whole. | Only an answer in HTTP/1 does, since its requests mark their own ends. After a server has hung up, only 64 bytes of a closing message may be unanswered. |
| K21 | A write timed out, in Python or Go. The job noted that, closed the socket, and failed later or tried again. | No error was in flight at the close. | A connection whose last write has failed is reset. |
| K22 | A Python program gave its socket to a command, a forked process or a duplicate, and closed its own copy. The other writer got a broken pipe. `multiprocessing` could not pass a socket at all. | The fix of K10 shut the socket down at `close`, and the socket's class was new to `multiprocessing`. | `close` shuts nothing down. While a duplicate or a child may write, the end waits for the block's end. The class is registered. |
| K15 | A Go job failed, and closed its `tls.Conn` on the way out. | TCP's end was kept back, but not TLS's closing message. | That is kept back too. It is encrypted, so the call stack must show that `tls.Conn.Close` wrote it. Those of `net/http` pass. |
| K16 | A Python block succeeded with bytes in the file of a TLS socket, or in an asyncio writer. | It could not see those buffers. | It asks the garbage collector for the files of a wrapped socket that is still open, and flushes them. An asyncio writer holds bytes just when its last `send` was short; the block then resets it and raises. |

**Cost.** In Go, the connections of libraries other than HTTP/1 clients now keep their ends back like any other, until their servers hang up or the job returns. A Go job that writes until a deadline must call `CloseWrite`, and so must one that closes a `tls.Conn` and then waits for its server.
A Python process with children reads their lists of descriptors at each `close`. A block that leaves a wrapped socket open walks the heap once.

[K24](text-stayed-in-a-python-file.md) and [K25](a-failed-python-job-ended-its-tls-stream.md) were mended later.

**What no block can know.** Python's `s.close()`, with no error in flight and every write done, is the program's word that the stream is whole, even if it raises next.
In Go, so is a `Close` after the server has answered the last write and ended its own direction. What other libraries write on their way out is data like any other.

**Tests.** `TestAFailedGoJobEndsNoTLSStreamCleanly`, `TestAGoJobThatSucceedsEndsItsTLSStreams`, `TestAFailedGoJobResetsAConnectionThatHasBeenAnswered` and `TestGosCoflowResetsAConnectionWhoseLastWriteFailed`, and the cases `bytes_in_a_wrapped`, `bytes_in_an_asyncio`, `a_send_that_timed_out`
and `closing_one_descriptor` of `TestHowAPythonBlockEnds`, in `internal/agent/tunnel`.
