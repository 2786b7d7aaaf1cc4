# A share that came and went was written off (G3)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** With no fault, a tenant was up to 20 s of its share short while other flows on its port sent in bursts.

**Cause.** A gate bounds each deficit to one second of the share, so that a mended path cannot swamp the port. It took the share at the instant of the review. A review during a burst erased what had been earned between bursts.

**Fix.** The bounds use the highest recent share, which the gate already kept to advertise it.

**Cost.** A tenant whose share has just fallen may catch up for a second longer. The simulator's mean completion times moved by under 2%.

**Tests.** `TestAShareThatComesAndGoesIsPaid` in `internal/lab/sim`, and `TestATenantGetsItsShareBetweenTheBurstsOfAHeavierOne` in `test/e2e`.
