# A list repeated coflows, and left out active ones (M8, O6)

2027-01-09

**Found by.** Two independent testers, apart.

**How it showed.** With `retain-for` at 4 s, about one list in a hundred repeated hundreds of rows, and some lacked up to 13 active coflows. With curl, a second page was empty.

**Cause.** A page's `next` was its last coflow's ID, which the next call looked up to learn an age. If that coflow had been forgotten, the search compared IDs, which show no age since homes give them out.
The dashboard's search had the same mistake with no race: it merged tenants by ID, and then cut the page by age.

**Fix.** `next` is the age itself, with a bit set that no ID has. `before` still takes a coflow's ID, as was documented, and a forgotten one is now an error.
A second pair of fields would have left callers who pass `next` as `before` with the bug.

**Tests.** `TestAListGoesOnAfterItsLastCoflowIsForgotten` and `TestTheDashboardsPagesHaveEachCoflowOnceByAge` in `coordinator`.

**The fix's own bug (OB2).** An independent tester had a leader of protocol 12 read the new `next`, and the list began again. Until `upgrade finish`, `next` is therefore an ID (`TestPagesGoByIDsUntilTheUpgradeIsFinished`).
