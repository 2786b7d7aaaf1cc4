# A handled 404 failed a Python block (QF4)

2027-01-09

**Found by.** An independent tester of [VD1's fix](an-answer-in-http-excused-an-exception.md), which brought it back.

**How it showed.** A job read the body of urllib's `HTTPError` in its handler, and the block raised.

**Cause.** The socket had been closed in good order. Its reading file's later close counted as a close under an exception.

**Fix.** Such a file's close holds the end until the block succeeds, unless the socket also has a file that writes, or was handed out.

**Test.** The case `an_answer_may_be_read_in_a_handler_once_its_socket_is_closed`.
