# An open in a cut leaves a doubt (RG3, open)

2027-01-09

**Found by.** An independent tester.

**How it shows.** Two hosts lose each other for 5 s. A pool's `open` gets `peer_unreachable` after 1.9 s, where the reference spoke of 10. The job tries again and gets all its bytes, but its coflow ends unverified. Release 0.3.0 does the same.

**Cause.** The first failed dial ends every open that has no client yet, so that its owner can choose another way. That is meant, and the reference now says so.
But the entrance does not know whether its open has reached the exit, whose server may have written. So it records a doubt.

**Still open;** no fix was built. The entrance would have to know that no link ever carried the open.

**Test.** `TestAnOpenThatMeetsACutLeavesNoDoubt` is expected to fail.
