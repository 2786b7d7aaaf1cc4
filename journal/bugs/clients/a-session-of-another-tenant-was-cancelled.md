# A second tenant's Spark job was cancelled (K28)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** On a shared SQL server, the first job of a second tenant was cancelled: "the ticket is of a tenant for which this pool has opened no connection".

**Cause.** It came with [the fix of T43](../endings/a-seal-overtook-a-move-that-waited.md), which refuses such a move. The refusal was `bad_request`, which the plugin takes for final.

**Fix.** The refusal is `stale`, on which an owner opens a new connection.

**Cost.** A few of an executor's first fetches for a tenant are made twice.

**Test.** `TestASharedServer`, step `a session names its tenant and user`, in `internal/lab/spark`.
