# Replacing a session's token cancelled its stage (K12)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** With `tokenDir`, a token was replaced and the old one revoked, as the guide says. A queued stage was cancelled, and its coflow stayed unsealed.

**Cause.** A stage kept the token that its file held when it began.

**Fix.** The file is read for every call, as the driver's own token file is.

**Cost.** None.

**Tests.** `TestASessionsTokenMayBeReplacedWhileItsStageIsQueued` in `internal/lab/spark`.
