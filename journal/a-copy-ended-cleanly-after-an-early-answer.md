# A copy ended cleanly after an early answer (R40, open)

2027-01-05

**How it shows.** A server answers, ends its own direction, and reads on. A Go job reads that answer, and closes the connection while its `io.Copy` is still sending. The server then reads a clean end in the middle of the upload, even if the job fails. `a4e0ee0` does the same.

**Cause.** `awaitVerdict` ends a closed connection cleanly at once if the server has answered the last write and hung up. A copy counts as one write, at its beginning, so any answer passes for the answer to all of it. The wait that [K81](a-close-hid-a-copy-that-outlasted-its-job.md) added is never reached.

**What was tried.** Taking that short cut only if no write or copy is in progress, and none was cut short. The test then passed, with the other tests of `Client.Coflow`. It has had no review, and is left out.

**Test.** `TestGosCoflowSeesACopyToAServerThatHasEndedItsAnswer` in `internal/agent/tunnel`, which is expected to fail.
