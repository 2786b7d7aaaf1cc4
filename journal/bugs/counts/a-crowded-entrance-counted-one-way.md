# A crowded entrance counted only one way (N70)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A coflow whose tunnels had carried 40,000 bytes each way was counted for 40,000, if its entrance was crowded and its exit had not been heard.

**Cause.** [A crowded agent](a-wide-shuffle-overloaded-the-leader.md) tells one sum of what it has received, and one of what it has sent. Over all agents these are the same bytes, so the leader takes the larger total. With only the entrance heard, that is the larger way alone.

**Fix and cost.** [The entrance's tally](a-final-count-lacked-a-tunnel.md) has both ways.

**Test.** `TestATallyHasWhatItsTunnelsCarriedBothWays` in `sched/host`.
