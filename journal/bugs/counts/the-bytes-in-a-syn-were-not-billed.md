# The bytes in a SYN to an external server were not billed (YR2)

2027-01-10

**Found by.** A tester who kept a record of the promises.

**How it showed.** A client with TCP Fast Open put 500 small objects into a store. `usage` had 1,808 of 654,500 bytes, with no flag.

**Cause.** A connection's bill began with its first ACK, by when the server had acknowledged the SYN's bytes.

**Fix.** If the programs have seen the SYN, the bill begins at the first byte each way, which the socket's own totals give. Those bytes are charged too.

**Test.** `TestTheBytesInASYNAreBilled` in `internal/agent/inplace/external`.
