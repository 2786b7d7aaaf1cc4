# A lone member could not move (RA6)

2027-01-09

**Found by.** An independent tester.

**How it showed.** The only member served at its new address, but `member add` refused to record that. After the cluster had grown to three, the others dialled the old address, and one failure stopped it.

**Cause.** The check that a founder leaves its lone ports also ran when it named itself. Nothing compared its log's address with its file's.

**Fix.** That check is for newcomers only, and a lone member records its own address before it adds the first.

**Test.** `TestALoneMemberThatHasMovedIsFoundOnceTheClusterHasGrown` in `test/members`.
