# The way back to 0.2.0 left maps behind (O5)

2027-01-09

**Found by.** An independent tester.

**How it showed.** After the changelog's steps back to 0.2.0, no agent scheduled in place.

**Cause.** 0.2.0 refuses the pinned maps of another release, and the steps did not remove them.

**Fix, in part.** The changelog now has `in-place remove` as a step. Nobody has run the steps since. To need no step, later releases would have to pin under names that 0.2.0 does not use.

**Test.** `TestAnAgentLeavesNoPinInTheWayOfRelease020` is expected to fail. It opens one pin as 0.2.0 does, and does not run that release.
