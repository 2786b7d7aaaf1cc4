# A hidden child held up a sound job (S61)

2027-01-06

**Found by.** A tester of the fixes of [K132](a-hidden-child-ended-a-failed-stream.md) and [K135](the-next-connect-ended-a-childs-stream.md).

**How it showed.** A Python job started a helper as another user, and then made plain requests in a block. Its second request to a server that takes one connection at a time hung. With a server that answers and hangs up, it ran out of files at request 510.

**Cause.** Every descendant whose descriptors were hidden counted as one that may hold the socket, so no socket ended before the block did.

**Fix.** `connect` notes which children exist before it makes the socket. They and their descendants cannot inherit it, so being hidden no longer counts against them. It still does once the program has asked for the descriptor, since it can send that to any process.

**Cost.** In a job that has children, each `connect` reads one file of `/proc` for each thread. The bug stays open for a hidden child that is younger than the socket, and for a socket whose descriptor was asked for, as by `select` or TLS. Nothing that the job may read shows whether such a child has the socket, and a wrong guess would bring back K132.

**Test.** `TestHowAPythonBlockEnds`: `a_hidden_child_that_is_older_than_a_socket_holds_up_no_end`, and for the fix's bound `a_hidden_child_that_is_sent_a_descriptor_ends_no_stream_of_a_failed_job`. `TestAPythonBlockEndsAPolledSocketDespiteAHiddenChild` shows what is left.
