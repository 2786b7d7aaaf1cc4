# Unread answers filled a coordinator (X2)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** A stranger set its HTTP/2 window to 0 and sent 1.3 MB of requests. The coordinator grew to 1.6 GB.

**Cause.** An answer waited for the window after its request had given up its place. In the Go client's framing, answers of under 16 KB were never charged.

**Fix.** A request keeps its place until its answer has left, for at most 10 s after the handler ends. Refusals have a pool of their own, beyond which the connection is closed. In the Go client's framing, every answer that finds a backlog is charged until it is written.

**Cost.** Over HTTP/2 the end of each answer is a frame of its own, and short answers have no `Content-Length`.

**Tests.** `TestAnswersThatAStrangerHasNoRoomForAreBounded` and `TestAnswersThatATenantDoesNotReadAreBounded` in `test/hostile`.
