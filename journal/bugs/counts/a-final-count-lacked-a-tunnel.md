# A final count lacked a tunnel (N34)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A coflow completed with a count of 0. Its tunnel had ended well while no leader ran, its entrance had then lost its disk, and its exit was down.

**Cause.** The entrance's tally completes a coflow, and lives in the ledger, in memory. The marks live on the disk. So the proof that a tunnel had ended could outlive its size.

**Fix.** A tally also says how much its tunnels had carried, both ways, when the last of them ended. Tunnels count for the larger of their marks and their tallies.
Each tunnel has one entrance, so the tallies never add up to more than was sent, and they are exact once all are settled.

We first thought that a new leader should wait for the exit. It already did, for 3 s, and no wait is long enough for a host that is down.
The bug's first test had left that wait out by mistake, and so [was corrected](../../measurements/changed-tests.md#a-test-of-a-final-count).

**What is left.** An entrance that reboots and also loses its disk has no tally. That fails the coflow, unless its seal accepts broken connections. If it does, and the exit is away too, the count stayed short ([N74](a-final-count-did-not-wait-for-its-only-witness.md), mended since).

**Cost.** Tallies have one more field, in reports, checkpoints and the ledger. Earlier builds skip it.

**Tests.** `TestAFinalCountHasATunnelThatOnlyItsEntrancesLedgerKnows` in `agent/tunnel`, and `TestATallyStandsInForTheMarksOfItsTunnels` in `sched/plan`.
