# One tenant's refused moves hid another's (R30)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** On a host with 200,000 coflows, a refused move to a further one left no loss, so that coflow could complete.

**Cause.** [The fix of T116](a-refused-move-made-a-complete-coflow.md) had one bound for all tenants, which one of them could reach with its old tickets.

**Fix.** A tenant within its own reserve always has its loss recorded.

**Cost.** None.

**Tests.** `host`: `TestATenantsRefusedOrdersHideNoOtherTenantsLoss`.
