# A Python block missed a descriptor's files, and a failed write through TLS (K30, K31)

2027-01-05

An independent reader attacked the fixes of [K24](text-stayed-in-a-python-file.md) and [K25](a-failed-python-job-ended-its-tls-stream.md). In both cases the server read a clean end after a part, and the coflow completed.

| ID | how it showed | cause | fix |
| --- | --- | --- | --- |
| K30 | Text stayed in a file from `open(s.fileno(), ...)` or `os.fdopen(os.dup(s.fileno()))`. | The block looked only for files that write through a socket object. | It also finds those of the descriptor, if the program has asked for that. |
| K31 | A TLS socket's `sendall` timed out, and the program went on. | Only the plain socket noted a failed `sendall`. | The TLS socket's is noted too, and the connection is reset. |

By reading, a TLS socket that the block had closed for a failing job could still read from its descriptor's number, which another file might have by then. It is now closed with its TLS state.

**Cost.** A block walks the heap once if it ends with a socket open whose descriptor the program has asked for, as `select` does. The fix names one more private method, `_real_close`.

**Tests.** The cases `text_in_a_file_of_the_descriptor` and `a_send_through_tls` of `TestHowAPythonBlockEnds`.
