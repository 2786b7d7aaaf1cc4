# A test raced with the dial that warms a link (T33)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** `TestWhatMayNotBeClaimed` failed once under load. Its output was not kept, and 72 runs under load did not show it again.

**Cause.** The test killed an agent, and demanded `peer_unreachable` of the next claim. But an agent dials its idle peers every half second, and once such a dial has failed, the right answer is `peer_down`.
With a pause of 1.2 s after the kill, the test failed for that reason. We found no other race in it.

**Fix.** The test was wrong. It now demands `peer_unreachable` with a paused agent, where no other answer is right, and one of the two with a dead agent. After both, the connection must run unscheduled.

**Test.** `TestWhatMayNotBeClaimed` in `internal/agent/inplace`.
