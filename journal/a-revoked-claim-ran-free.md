# A revoked claim set its connection free (D126)

2027-01-06

**Found by.** A tester of the operator's tools.

**How it showed.** A connection in place was claimed with a standing ticket, whose token was then revoked. It was not reset, and ran at 70 times its port's capacity. The same followed the removal of its tenant, and a restore that undid its coflow.

**Cause.** Only a cancelled or failed coflow reset its connections. Any other end of a claim let the connection go.

**Fix.** A claim that ends with a revoked ticket, or with a coflow that is forgotten, resets its connection.

**Cost.** After a restore, the connections of undone coflows break, as their streams and tunnels do.

**Test.** `TestRemovingItsTenantResetsTheConnection` in `internal/agent/inplace`.
