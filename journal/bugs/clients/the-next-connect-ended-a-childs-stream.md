# The next connect ended a child's stream (K135)

2027-01-06

**Found by.** A tester of the clients.

**How it showed.** A server greeted, half-closed, and waited for an upload. A Python job gave the socket to a child, closed its own descriptor, and connected to the next host. The server read an empty stream with a clean end, and the child died of `SIGPIPE`.

**Cause.** `connect` lets go of closed sockets whose servers have answered and hung up, and a greeting looks like an answer.

**Fix.** It leaves alone a socket that a duplicate, a copy or a child may still write to, as Go does. That socket ends with the block.

**Cost.** Such sockets keep two files each until the block ends, and count towards its limit of 4,096. `shutdown(SHUT_WR)` avoids that.

**Test.** `TestHowAPythonBlockEnds`: `the_next_connect_ends_no_stream_that_a_child_has_yet_to_write`.
