# VD4: Rotating a token failed a Dask shuffle on its standing ticket

2027-01-09

**Found by** an independent tester of QC9's fix, which caused it.

**How it showed.** A queued shuffle fell back on the standing ticket. Its token was replaced and revoked, and the shuffle failed with `bad_token`.

**Cause.** The scheduler and the workers each fetched that ticket once.

**Fix.** A worker whose ticket is refused tells the scheduler, which greets its agent again with the present token. Dask itself repeats what the revocation has cut off.
Our first version renewed only if the refused text was the scheduler's own. It passed the tester's case once, and then failed it twice: workers that wait together each get another text.

**Test.** `test_a_refused_standing_ticket_is_replaced` in `python/tests/test_dask_limits.py`.
