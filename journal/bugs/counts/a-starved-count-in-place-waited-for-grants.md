# A starved count in place waited for grants (T55)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** After an agent's restart, a coflow that waited on a full port counted about 35 kB too few for seconds, in 2 of about 45 runs.

**Cause.** Only the receiver counted, and only as far as the sender had announced grants. Bytes that had left at the floor were announced once they had been granted after all, and a starved coflow waits for that.
We did not find out why the [earlier fix](../in-place/more-losses-in-place.md), which grants those first, sometimes did not help.

**Fix.** The sender's [mark](counts-stayed-short-after-reboots.md) follows TCP's sequence numbers, and waits for no grant. The coflow's completion still does.

**Cost.** None beyond that of marks. The kernel no longer keeps a count for each claim.

**Test.** `TestTheCountOfAStarvedCoflowKeepsUpAfterTheFloor` in `agent/inplace`.
