# A full pool of urllib3 failed a sound block (QC12)

2027-01-09

**Found by.** An independent tester.

**How it showed.** Eight threads shared a pool of two connections. All answers were right, and the block raised, 17 times of 17.

**Cause.** urllib3 closes a spare connection while it handles `queue.Full`, and a close under an exception resets.

**Fix.** An exception does not count once a final status of HTTP/1 has answered the last write. No server can take that end for a request's. Go has the same rule. We did not spare every answered connection, since an upload can fail after an acknowledgement.

**Test.** The case `an_exception_resets_no_connection_between_two_requests_of_http`.
