# A keep-alive reset a slow tunnel (T25)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A tunnel was reset about a minute after its server had answered and closed, with no fault, while the answer still waited for its turn.

**Cause.** The kernel forgets a closed socket after a minute. The agent's next keep-alive then got a reset.

**Fix.** The agent sends no keep-alives to a program on its own host, whose kernel reports its death anyway.

**Cost.** None.

**Tests.** `TestAServerThatClosedLongAgoBreaksNothing` in `internal/agent/tunnel`.
