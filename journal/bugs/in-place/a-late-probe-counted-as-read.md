# A probe that TCP's timer had not sent counted as read (T94)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** After [T93](a-probe-counted-as-read-before-it-came.md), the jumbo case of `TestRestingReadersInPlaceHideNoStall` still failed in 2 of 56 runs on crowded cores, with stalls of 1.1 and 1.4 s.

**Cause.** With jumbo frames a probe is part of a segment, and leaves with TCP's persist timer. The agent looked once, after 250 ms. If the bytes had not come by then, it took the empty socket for a program that reads, and the next probe went to another resting one.
This was found by reading, and fits the length of the stalls; it was not traced in a failing run.

**Fix.** At that look the program must have read something since the probe was announced. Otherwise all of the coflow's flows are probed. The case then passed 84 of 84 runs on the same cores, with a longest gap of 0.89 s.

**Cost.** A late timer makes its coflow's other waiting connections take probes for 10 s.

**Test.** That same one, unchanged, under load.
