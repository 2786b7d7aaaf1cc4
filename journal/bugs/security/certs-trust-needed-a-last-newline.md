# OC9: `certs trust` needed a last newline in `ca.pem`

2027-01-09

**Found by.** An independent tester.

**How it showed.** Without one it failed with a misleading message. After a comment it succeeded, and trusted nothing new.

**Cause.** The two texts were joined with nothing between them.

**Fix.** A newline always separates them.

**Test.** `TestAnAuthorityIsAddedToRootsThatEndWithNoNewline` in `trust`.
