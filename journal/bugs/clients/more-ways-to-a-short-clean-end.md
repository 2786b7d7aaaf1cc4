# A review of the ways in which a block ended a part cleanly

2027-01-05

**Found by.** An independent reader.

An independent reader attacked [the fix of K1](a-failed-job-ended-its-streams-cleanly.md). In each case below a server read a part and then a clean end.

- [K20: Any answer was taken for the end of an upload](any-answer-was-taken-for-the-end-of-an-upload.md)
- [K21: A close after a failed write ended a stream cleanly](a-close-after-a-failed-write-ended-a-stream-cleanly.md)
- [K22: Closing one descriptor cut off the others](closing-one-descriptor-cut-off-the-others.md)
- [K15: A failed Go job ended its TLS stream cleanly](a-failed-go-job-ended-its-tls-stream-cleanly.md)
- [K16: A Python block succeeded with bytes in a wrapper](a-python-block-succeeded-with-bytes-in-a-wrapper.md)

**Cost.** In Go, the connections of libraries other than HTTP/1 clients now keep their ends back like any other, until their servers hang up or the job returns. A Go job that writes until a deadline must call `CloseWrite`, and so must one that closes a `tls.Conn` and then waits for its server.
A Python process with children reads their lists of descriptors at each `close`. A block that leaves a wrapped socket open walks the heap once.

[K24](text-stayed-in-a-python-file.md) and [K25](a-failed-python-job-ended-its-tls-stream.md) were mended later.

**What no block can know.** Python's `s.close()`, with no error in flight and every write done, is the program's word that the stream is whole, even if it raises next.
In Go, so is a `Close` after the server has answered the last write and ended its own direction. What other libraries write on their way out is data like any other.
