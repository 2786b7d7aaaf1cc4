# A `Close` hid a copy that outlasted its Go job (K81)

2027-01-05

**Found by.** An independent reader.

**How it showed.** An independent reader added `defer conn.Close()` to [K64's case](a-copy-outlasted-its-go-job.md). The server saw a clean end after one byte of an endless source, and the coflow was complete.

**Cause.** A block waited for the writes only of connections that were still open. A copy that was between two writes had not yet noticed the `Close`.

**Fix.** It waits for those of closed connections too. A write also counts until its outcome has been noted.

**Cost.** A copy that rests in its source delays the block's end by a second, as on an open connection.

**Test.** `TestGosCoflowSeesACopyOutlastAJobThatClosesItsConnection` in `internal/agent/tunnel`.
