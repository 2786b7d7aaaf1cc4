# A cancelled claim's download was billed to another tenant (ZR9)

2027-01-10

**Found by.** A tester who checked a record of clients' requests.

**How it showed.** A pool's claim fetched 3 MB while the server's agent was paused, and its coflow was cancelled. The default tenant was billed for them, with no flag.

**Cause.** Only the server's host could say where a claim's inbound bytes began. If it never did, the claim had none.

**Fix.** [One cursor](../../decisions/one-cursor.md) now counts. That host's word is only a proposal. Without one, the span begins where the program stood at the claim.

**Cost.** Without a proposal, an earlier answer that was still on its way goes to the new claim.

**Test.** `TestAPromisedClaimThatIsCancelledUnheardKeepsItsDownload`.
