# Joins held up the revocation of their own token (X85)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** The holder of a leaked join token kept 1,000 joins under way, and `token revoke` waited for all of them. The bound on his calls grows with each host that he adds, and so does the cost of each, so that wait can outlast the command's time-out.

**Cause.** Joins and administrators' changes stood in one queue for the setup.

**Fix.** Each token's joins queue among themselves. An administrator waits for one join at most, and another token's join for two.

**Cost.** None.

**Tests.** `TestJoinsDoNotKeepTheirTokenFromBeingRevoked` in `internal/coordinator`.
