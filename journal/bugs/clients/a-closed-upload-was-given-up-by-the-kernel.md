# The kernel gave up a closed upload that its server had yet to read

2027-01-09

**Found by.** An independent tester of the clients.

**How it showed.** In place, a job sent 300 KB and closed. Its server waited 400 s before it read, and the connection was reset after 347 s.

**Cause.** The block closed its own descriptor too. The kernel ends such an orphan after some minutes of a shut window.

**Fix.** The block keeps its descriptor until the connection is over. It shuts the socket down both ways, so that a later answer still gets a reset. That upload now completes at 400 s.

**Cost.** A closed connection holds two files until it is over, and not one.

**Test.** `TestHowAPythonBlockEnds` and `TestHowAPythonBlockEndsInPlace`: `a_closed_upload_is_no_orphan_until_it_has_been_read` and `a_closed_socket_holds_up_no_server_that_goes_on_writing`.
