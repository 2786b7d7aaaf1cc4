# Text stayed in a file of a socket's descriptor (K30)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** Text stayed in a file from `open(s.fileno(), ...)` or `os.fdopen(os.dup(s.fileno()))`. The server read a clean end after a part, and the coflow completed.

**Cause.** The block looked only for files that write through a socket object. See [K24](text-stayed-in-a-python-file.md).

**Fix.** It also finds those of the descriptor, if the program has asked for that.

**Cost.** A block walks the heap once if it ends with a socket open whose descriptor the program has asked for, as `select` does.

**Tests.** The case `text_in_a_file_of_the_descriptor` of `TestHowAPythonBlockEnds`.
