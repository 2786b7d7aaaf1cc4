# A second caller's word was dropped after a replacement (T221)

2027-01-06

**Found by.** A tester of [D83's fix](a-repeated-seal-conflicted-after-a-replacement.md).

**How it showed.** Two callers sealed a shared name, and a host was replaced in between. The second seal succeeded, but the coflow went on waiting for it. And a repeated seal still conflicted if another of its hosts had been replaced before the registration.

**Cause.** That fix answered such a seal at once, and turned back every name that had ever been replaced.

**Fix.** The seal goes on with the numbers that its names had at the registration.

**Cost.** None.

**Test.** `TestOnlyHostsThatWereReplacedSinceACoflowGetTheirFormerNumbers` in `internal/coordinator/registry`. The second caller's word has no test of its own; the tester's script showed it mended.
