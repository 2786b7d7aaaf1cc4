# A late dial leaves a doubt (RG2, open)

2027-01-09

**Found by.** An independent tester.

**How it shows.** `forward` is interrupted while clients still dial it. Every connection is whole, but the coflow ended unverified 11 times of 30, and 15 of 30 in 0.3.0.

**Cause.** A closing port drops SYNs with a filter. The kernel counts those together with dropped data, and any rise of that count is a doubt.

**Still open;** no fix was built. To stop counting at the close would miss the data of a client that had got a SYN cookie. The filter would have to count its own drops, in a BPF map.

**Test.** `TestADialWhileItsPortClosesLeavesNoDoubt` is expected to fail.
