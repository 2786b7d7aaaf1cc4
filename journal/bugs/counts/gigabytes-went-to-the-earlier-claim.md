# After 2 GB, a coflow's bytes went to the one before it (ZK1)

2027-01-10

**Found by.** A tester of the kernel path.

**How it showed.** A pool moved a connection to another tenant's coflow while the server's agent was paused. 2.5 GB passed, and all went to the first coflow's exact count and its tenant's bill.

**Cause.** The server's kernel notes a label's place as a 32-bit sequence number. Its agent compared that with the present one, and after 2 GB it seemed to lie ahead.

**Fix.** [One cursor](../../decisions/one-cursor.md) now counts. The server's host passes the label's number on as it is. The judge takes the place nearest to where it stood when it made the claim, and all its arithmetic has 64 bits.

**Cost.** None. The two flows' sizes are still wrong in this case, which only their rank sees.

**Test.** `TestAClaimKeepsGigabytesThatPassBeforeTheServersAgentHearsOfIt`, and the core's stories, whose writes reach 9 GB.
