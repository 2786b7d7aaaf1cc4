# A repeated seal could conflict with itself

2027-01-09

**Found by.** The author of OE1's fix, by reading.

**How it showed.** Only in a test. An adopted coflow was sealed and then redeemed, and the seal came again with `received`. Its next repetition was refused as another seal.

**Cause.** Each applied seal renewed the digest, from hosts that the redemption had changed.

**Fix.** Only the first seal sets the digest.

**Test.** `TestASealCanBeRepeatedAfterARedemptionAndAnotherCallersWord` in `internal/coordinator/registry`.
