# The leader held four times what it needed (L3)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** A leader of 2,000 busy hosts grew to 1.7 GB in three minutes, and to 2.1 GB after a failover. The Kubernetes manifests request 2 GiB.

**Cause.** Not the ended coflows, as we had guessed. At 1,000 hosts the leader had 880 MB resident and 174 MB live. Of that, 62 MB were the backlog's spare bundles, each of which kept the size of its largest burst,
and under 15 MB were ended coflows. The garbage collector was allowed four times the live heap, whatever its size.

**Fix.** The spare bundles have room for 131,072 rows together. The runtime gets a memory limit: 256 MiB plus 384 KiB a host, or one and a half times the live heap if that is more.
A fixed limit would have it collect without a pause beyond that, so a flood would cost every lease. Lowering only the collector's percentage left the test's leader at up to 940 MB,
since freed memory went back to the kernel too slowly.

**Cost.** A large cluster's leader collects more often once it has over a quarter of its budget live.

**Tests.** `TestALargeClustersLeaderKeepsToItsMemory` in `test/hostile`, and `TestABacklogKeepsLittleOfABurst` in `internal/sched/plan`.
The first has [two limits](../../measurements/changed-tests.md#the-list-of-bounds-an-independent-reader), one for each half of the rule. At full size: `shufflefair bench control --agents 2000 --coflows 3000 --duration 270s`.
