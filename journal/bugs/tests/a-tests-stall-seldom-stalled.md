# A test's stall seldom stalled the agent (X88)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** In 8 of 12 runs, the agent had read every order after the tunnel tests' `stall`. Tests of unread orders then passed without reaching their case.

**Cause.** It sent 1,500 orders whose refusals nobody read. The kernel most often made the agent's socket large enough for all of those.

**Fix.** It sends more until the kernel shows that orders wait unread.

**Cost.** About a second in each of those tests.

**Tests.** Those in `internal/agent/tunnel/orders_test.go`.
