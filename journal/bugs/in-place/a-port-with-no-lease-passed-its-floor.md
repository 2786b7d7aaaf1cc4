# SD3: A port with no lease passed its floor by 0.3%

2027-01-10

**Found by** the author of [the kernel's minimum](../../decisions/progress-needs-no-agent.md), on one of 14 fresh seeds: `shufflefair torture --scale 250 --transports in-place --seed 5510002`.

**How it showed.** At 6.941 s, host 4's ingress port had granted 65,054 bytes in 100 ms, which is 1.003 times what `floor` allows. That is one of 40,382 checks. Its agent had been muted since 0.093 s, and so had no lease.

**Cause.** Not traced. When it first showed, no kernel paid a minimum in that window.

**Fix.** None yet.

**Test.** `TestAnIngressPortWithoutALeaseKeepsToTheFloor`, which is expected to fail. The excess is so small that a change to a core may well hide it, so a pass alone would not show a mend.
