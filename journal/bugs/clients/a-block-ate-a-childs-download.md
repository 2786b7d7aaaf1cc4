# A block threw away part of a child's download (Q6)

2027-01-09

**Found by.** An independent tester of the clients.

**How it showed.** A job detached its sockets and gave them to children. Those read as few as 4,868,928 of 5,000,000 bytes and a clean end, and the coflow was complete.

**Cause.** Each `connect` read from sockets that were detached, to drop TLS's session tickets. The end of a block read from every socket, so any unread answer passed for read.

**Fix.** The block reads only from a socket that the program has closed and nobody else can hold, at most 128 KiB, and that counts as a broken connection. Bytes that are unread in an open socket at the block's end break it too. See [the decision](../../decisions/a-python-block-does-not-guess.md).

**Cost.** A job that ignored an answer, or TLS's tickets, must read it or call `confirm_received()`.

**Test.** `TestHowAPythonBlockEnds` and `TestHowAPythonBlockEndsInPlace`: `a_block_takes_no_byte_of_a_childs_download` and `an_answer_that_nobody_reads_fails_the_block`.
