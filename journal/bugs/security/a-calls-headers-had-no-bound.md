# A call's headers had no bound (X3)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** 1,024 calls with a header of 1 MB each made a coordinator hold 1.5 GB.

**Cause.** The Go client's framing bounded the number of headers, and only after decoding them. Only the body was charged.

**Fix.** All of a call but its body is measured before anything is decoded, and may have 16 KB, as over HTTP.

**Cost.** None.

**Tests.** `TestHeadersInTheClientsFramingAreBounded` in `test/hostile`.
