# A TLS socket of an ended block wrote into another flow (Q1)

2027-01-09

**Found by.** An independent tester of the clients. The same tester suspected `sendfile`, from reading.

**How it showed.** A thread went on writing through TLS after its block had ended. The next block sent 30,000 bytes, its server read 32,044, and the coflow was complete. A local file grew likewise.

**Cause.** The block closed the program's descriptors. OpenSSL and `sendfile` keep the number, which the next `open` got.

**Fix.** The block closes only its own descriptor. It resets a connection by disconnecting the socket, which all descriptors share.

**Cost.** A socket that the program keeps after its block holds a file until it is closed or dropped.

**Test.** `TestHowAPythonBlockEnds` and `TestHowAPythonBlockEndsInPlace`: `a_tls_socket_of_an_ended_block_writes_nowhere_else` and `a_sendfile_that_outlasts_its_block_writes_nowhere_else`.
