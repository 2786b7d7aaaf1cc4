# XG4: An expired standing ticket failed a Flink job

2027-01-10

**Found by** the second reader of the saved answers.

**How it showed.** A Flink job whose JWT was renewed as usual used the standing coflow through tunnels, and outlived its first JWT. It then failed on every restart with "coflow_closed: expired ticket".

**Cause.** Since [YO4's fix](a-ticket-outlived-its-jwt.md) a standing ticket ends with its JWT. Flink asks for another only after `bad_token`, and tunnels answered every expired ticket with `coflow_closed`. Claims in place already said `bad_token`.

**Fix.** An expired standing ticket gets `bad_token`, and does not count among a pool's unverifiable tickets. Dask asks again after either code.
Spark cancels a stage for `bad_token`, and an encrypted broadcast may use the standing ticket in a tunnel. So it now tries such a tunnel again, as it does a claim, until the driver's renewal of each minute.

**Test.** `TestAnExpiredStandingTicketIsABadToken`. Spark's part has none.

**Cost.** Such a broadcast keeps trying if its token has been revoked and not replaced.
