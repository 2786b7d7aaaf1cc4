# A socket that was left behind passed for whole (T210)

2027-01-06

**Found by.** A tester of [K91's fix](a-failed-try-ended-cleanly-when-its-job-went-on.md).

**How it showed.** A Python job wrote half of an upload through a file of its socket's bare descriptor, caught the upload's failure, and went on. When the block succeeded, the server read a clean end.

**Cause.** The block promises to end the sockets that are still open, and nothing tells it that one of them was given up.

**What was tried.** The block was made to reset each socket whose end it had not seen. The failed try was then reset, but so were whole uploads: the same test's control, and 6 of 15 other cases that leave a socket, a TLS socket or a file to the block. In a job that calls `accept_broken()`, as one that speaks TLS must, such a reset would lose a whole upload with no error. So this was dropped.

Watching the job's exceptions cannot settle it either. A job that copies records until `pickle.load` raises `EOFError`, and catches that, does the very same to its socket whether its source was whole or cut short at a record's end. One that gives up on a return value raises nothing at all. Only the job knows, so the bug stays open for as long as the block ends sockets unasked.

**Later fix.** The block [resets a socket whose descriptor was handed out](../../decisions/when-a-client-gives-its-word.md) and left behind, and raises. One that was not handed out, and whose writes all succeeded, still ends with the block.

**Test.** The case `a_try_that_fails_in_a_file_of_the_bare_descriptor_is_reset` of `TestHowAPythonBlockEnds`.
