# Brief stops diluted a slice that fitted twice (G33)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** At the floor with a slice of 23 to 25%, a tenant between healthy hosts was 3 s of its share short while another host kept stopping for 30 ms.

**Cause.** A gate cannot know whether such stops are a fault, so it serves the shares of both readings, which may take twice the slice. It gave that up as soon as its margin of 20% no longer fitted too.
But reserved bytes leave in the order of their shares, so the margin may give way.

**Fix.** A gate serves both readings for as long as twice the slice fits. Above 25% [no scheduler can](../../decisions/limits-of-the-promises.md#hosts-that-freeze-briefly).

**Cost.** None was seen.

**Test.** `TestBriefStopsAtTheFloorWithAWideSlice` in `internal/lab/sim`.
