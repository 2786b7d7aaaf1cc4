# YO6: The chart wrote a file that no node could read

2027-01-10

**Found by** a tester of the operator's tools.

**How it showed.** After `--set inPlace.clocked_flows=32`, the next `--reuse-values` rendered `32.0`, and every node that restarted failed.

**Cause.** Helm reads stored numbers as floats, and the chart converted only `probe_port`.

**Fix.** It converts every whole number of `inPlace`.

**Test.** `deploy/check` renders that key from a file of values.

**Cost.** None.
