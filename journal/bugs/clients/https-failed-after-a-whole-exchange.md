# HTTPS failed after a whole exchange (K11)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** With `CloseIdleConnections` or `DisableKeepAlives`, every call of `Coflow` that spoke HTTPS failed and cancelled its coflow, though the job had its answer.

**Cause.** TLS writes a closing message, often to a peer that has already closed. An agent sees bytes that no program read, just as with a lost upload.

**Fix.** Only the job can tell the two apart, so it says so: `Scope.AcceptBroken` in Go, and `accept_broken` in Python. The call then ignores broken connections, and seals with that option.
The test gives that word once it has read its answer, and is otherwise unchanged.

**Cost.** A job that speaks TLS needs that one call. Without it the job still fails, since we never guess towards success.

**Tests.** `TestGosCoflowCarriesHTTPS`, `TestGosCoflowTakesARetryOnlyOnTheJobsWord`, and the case `a_retry_needs_the_jobs_word` of `TestHowAPythonBlockEnds`.
