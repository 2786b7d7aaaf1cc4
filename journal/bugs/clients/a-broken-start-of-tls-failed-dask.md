# EE4: A tunnel that broke just before TLS failed a Dask shuffle

2027-01-09

**Found by** an independent tester.

**How it showed.** After some restarts of an agent, a job failed with `IOStream is not idle`.

**Cause.** Tornado raises `ValueError` if it is to start TLS on a connection that has just closed. Dask sends again only after an `OSError`.

**Fix.** The connector reports it as a reset.

**Test.** `test_a_tunnel_that_closes_before_tls_starts_counts_as_reset`.
