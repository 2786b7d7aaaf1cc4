# One old disk of five left no leader (D93)

2027-01-06

**Found by.** A tester of [D90's fix](a-restart-handed-the-cluster-back-to-another-life.md).

**How it showed.** After a power cut, one of five members had a disk of an earlier life of three. All five ran, and none led.

**Cause.** The two members that its roster left out counted it as absent.

**Fix.** They do so only if a majority of that roster is not known to hold another life.

**Cost.** The disk of a lone member, or a majority of an earlier roster, still keeps the others waiting for an operator.

**Test.** `TestAnOldDiskWhoseLifeCannotGoOnCountsAsEmpty` in `internal/consensus`.
