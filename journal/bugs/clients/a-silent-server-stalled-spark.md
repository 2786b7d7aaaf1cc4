# A silent server stalled Spark for ten minutes (K4)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** In place, a host that lost its power or its link stalled a job for 632 s, where stock Spark took 38 s. A frozen shuffle service could do the same on each of Spark's tries, also with tunnels.

**Cause.** The plugin pings a slow connection so that Spark does not time it out, and so held Spark's timer off a dead one too. No agent breaks a claimed connection, or one whose server is merely frozen.

**Fix.** The plugin probes the server of a silent connection: it connects, half-closes, and waits for the server to hang up, which a frozen one does not. When neither the connection nor a probe has shown life for Spark's own time-out,
it closes the connection, and Spark retries as usual. An authentication that times out is blamed on the tunnel only if the server answers a probe. The job now took 46 s in place, and stock Spark 43 s.

**Cost.** One empty connection to a server about every half minute, while a fetch from it gets no byte. Executors must be able to reach the servers' ports directly, as they must in stock Spark.

**Tests.** `TestASilentlyLostHostCostsNoMaxWait` and `TestAFrozenShuffleServiceCostsNoMaxWait` in `internal/lab/spark`.
