# A jump of the clock shortened the longer of two limits (C12)

2027-01-05

**Found by.** An independent reader.

**How it showed.** A review found it by reading. After a forward jump, ended coflows could be forgotten, or queued ones failed, before their time.

**Cause.** Expiry paused for the shorter of `retain-for` and `queue-for`, and then applied both.

**Fix.** The `Expire` command can spare either kind, and each is spared until its own limit has passed since the jump.

**Cost.** Two new fields in the log. A member's start counts as a jump, so after one a coflow may wait in the queue, or be kept, for up to twice its limit.

**Test.** `TestAJumpOfTheClockDoesNotShortenTheLongerLimit` in `internal/coordinator`.
