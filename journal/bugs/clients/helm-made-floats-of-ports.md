# OE7: The chart turned a values file's ports into floats

2027-01-09

**Found by** an independent tester.

**How it showed.** `probe_port: 7406` became `7406.0`, and no node read the configuration.

**Cause.** Helm reads a file's numbers as floats.

**Fix.** The chart converts both keys that take ports.

**Test.** `deploy/check`.
