# A released host holds each new connection (O1)

2027-01-09

**Found by.** An independent tester.

**How it shows.** With its agent stopped, 100 KB on a new connection take 0.42 s, and not 4 ms.

**Cause,** by reading. The kernel still intercepts each one with 4 KB of room, and pays more only when a window probe passes.

**Still open;** no fix has been tried. A released host could stop intercepting, but must find those connections again when it is resumed.

**Test.** `TestAReleasedHostWithNoAgentHoldsNoNewConnection` is expected to fail.
