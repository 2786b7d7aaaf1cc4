# A stranger filled the log (X10)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** 43 kB from a stranger left 150 MB in a coordinator's log.

**Cause.** A refusal quoted the name in the caller's certificate, and only the number of lines was bounded.

**Fix.** Every logged refusal is cut to 1,000 characters.

**Cost.** None.

**Tests.** `TestAStrangerCannotFillTheLog` in `test/hostile`.
Its request is compressed, and is now refused for that alone. `TestAStrangersUncompressedRenewalsCannotFillTheLog` is the one that fails without the clipping.
