# A Python block succeeded with text still in a file (K24)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A program wrote to a TLS socket's `makefile("rw")` and left the block. The server read a clean end after no bytes, and the coflow completed.
So it went with a `TextIOWrapper` that the program had put around a socket's file, and with the file of a duplicate.

**Cause.** The block flushed only the files that the socket itself had made, and those of a wrapped socket that name their descriptor. A two-way file names none.

**Fix.** The block looks at every text file and buffered writer of the process, and learns which reach its sockets by a question that each passes down (`files_of` in `_wrappers.py`).

**Cost.** A block that ends with a file, a duplicate or a wrapped socket still open walks the heap once.

**What no block can know.** The buffers of other libraries, such as a compressor's, are the program's to finish.

**Tests.** The cases `text_in_a_wrapped_sockets_two_way_file` and `text_in_any_file` of `TestHowAPythonBlockEnds`.
