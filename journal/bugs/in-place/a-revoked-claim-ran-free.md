# A revoked claim set its connection free (D126, D162)

2027-01-06

**Found by.** D126: a tester of the operator's tools. D162: a tester of its fix.

**How it showed.** A connection in place was claimed with a standing ticket, whose token was then revoked. It was not reset, and ran at 70 times its port's capacity. The same followed the removal of its tenant, and a restore that undid its coflow.

**Cause.** Only a cancelled or failed coflow reset its connections. Any other end of a claim let the connection go.

**Fix.** A claim that ends with a revoked ticket, or with a coflow that is forgotten, resets its connection.
A standing ticket of another token now replaces a claim. It had been taken for a repeat, so a connection that had changed to the new token was reset with the old one (D162).

**Cost.** After a restore, the connections of undone coflows break, as their streams and tunnels do.

**Test.** `TestRemovingItsTenantResetsTheConnection` and `TestAClaimWithANewTokenOutlastsTheOldOne` in `internal/agent/inplace`.
