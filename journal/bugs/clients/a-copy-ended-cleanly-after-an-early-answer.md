# A copy ended cleanly after an early answer (R40)

2027-01-05

**Found by.** An independent reader of K81's fix.

**How it showed.** A server answers, ends its own direction, and reads on. A Go job reads that answer, and closes the connection while its `io.Copy` is still sending. The server then read a clean end in the middle of the upload, even if the job failed.

**Cause.** `awaitVerdict` ended a closed connection cleanly at once if the server had answered the last write and hung up. A copy counts as one write, at its beginning, so any answer passed for the answer to all of it. The wait that [K81](a-close-hid-a-copy-that-outlasted-its-job.md) added was never reached.

**Fix.** That short cut is taken only if no write or copy is in progress, and none was cut short.

**Cost.** Such a connection, if its copy is resting, ends with the job and not at `Close`. If the copy still rests then, it delays the job's end by 1 s, since only that shows that it has no more to send.
The fix also reset the sound connections of a proxy, which was [T180](a-proxys-last-copy-passed-for-a-failed-write.md).

**Test.** `TestGosCoflowSeesACopyToAServerThatHasEndedItsAnswer` in `internal/agent/tunnel`.
