# A limit that the registry refused left a cluster that never served (C11)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** With `keep_ended = '48h'`, calls timed out and `member list` showed no problem.

**Cause.** The configuration lacked the registry's bounds, so the cluster's first command was refused again and again.

**Fix.** The configuration uses the registry's check. A coordinator also tries its first command on an empty registry before it starts, which covers any other difference between the two. It costs nothing.

**Test.** `TestALimitThatTheRegistryRefusesStopsTheStart` in `test/members`.
