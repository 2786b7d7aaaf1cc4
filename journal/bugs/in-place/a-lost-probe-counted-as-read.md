# A probe that was lost counted as read (T150)

2027-01-05

**Found by.** An independent reader.

**How it showed.** An independent reader dropped the packets of 40 connections of a starved coflow. Its one sound connection then stood still for over 3 s.

**Cause.** [T93](a-probe-counted-as-read-before-it-came.md) looked for unread bytes, and [T94](a-late-probe-counted-as-read.md) for missing ones only where they wait for TCP's timer. Any other empty socket passed for a program that reads.

**Fix.** After any grant, a program that has read nothing while usable bytes are missing has all its coflow's flows probed.

**More margin.** Probes that wait for TCP's timer left only 80 ms of the second. Now the first one goes a review earlier if its coflow has several flows waiting, and the others go as soon as the agent has looked, and not at the next review.
With [T153](a-recall-took-back-a-large-probe.md) mended too, and twelve copies on four cores, the jumbo case of `TestRestingReadersInPlaceHideNoStall` had a gap of 0.84 s in one run of 48, and under 0.7 s in the others.

**Cost.** A third more probes for such coflows. A connection that delivers nothing for 50 ms after a grant makes its coflow's waiting connections take probes for 10 s.

**Test.** `TestProbesThatAreLostHideNoStall` in `internal/agent/inplace`.
