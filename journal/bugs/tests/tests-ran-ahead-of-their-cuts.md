# Tests ran ahead of their cuts (A130)

2027-01-06

**Found by.** A search for tests that fail by chance, by reading.

**How it showed.** With 700 ms planted before a node takes up a fault, as if it had waited for a core, two cases of `TestWhichTunnelsOutlastTheirExitsDeathInACut` failed. With a shorter wait, a test that
goes on at once can pass without having met its cut.

**Cause.** A node of a test's cluster makes its own cuts. `Inject` and `CutLinks` only sent it the order, so what a test did next could slip through. A dial that was under way also outlived `CutLinks` by up to 500 ms.

**Fix.** A node answers each order once it is in force, and both calls wait for all nodes that are not paused. A dial that ends in a cut of the links is closed. With the same planted wait, all tests of tunnels in cuts pass.

**Cost.** None to the product. The calls take about a millisecond longer. Schedules of faults, as the benchmarks and audits play them, do not wait.

**Test.** `TestACutIsInForceOnceItsCallReturns` in `internal/lab/cluster`.
