# A full pool of urllib3 failed a sound block (QC12)

2027-01-09

**Found by.** An independent tester.

**How it showed.** Eight threads shared a pool of two connections. All answers were right, and the block raised, 17 times of 17.

**Cause.** urllib3 closes a spare connection while it handles `queue.Full`, and a close under an exception resets.

**A fix that we undid.** An exception did not count once HTTP/1 had answered the last write. That [lost data](an-answer-in-http-excused-an-exception.md).

**Fix.** Only that one exception does not count: `queue.Full`, caught in urllib3's `_put_conn`, which is given no connection in mid-request. An exception that it interrupts still does. If urllib3 renames the function, the block fails again, and loses nothing.

**Test.** The case `a_full_pool_of_urllib3_is_no_failure`.
