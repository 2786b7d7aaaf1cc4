# Requests were decoded before they were charged (X5)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** 2,000 compressed seals of 1 kB each made a coordinator hold over 1.5 GB.

**Cause.** A request was charged at its size on the wire. Unpacking multiplied that by 1,000, and decoding half a million empty ranges by another 40.

**Fix.** Compressed requests are refused. Others are charged as their bytes arrive, at 80 bytes for each byte that could begin an element of a list.

**Cost.** A client that compresses its requests gets `unimplemented`. None of ours does, and answers are still compressed.

**Tests.** `TestCompressedRequestsOfATenantAreBounded` and `TestRequestsThatSwellWhenDecodedAreBounded` in `test/hostile`.
