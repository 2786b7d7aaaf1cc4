# A released host holds each new connection (O1)

2027-01-09

**Found by.** An independent tester.

**How it showed.** On a released or observing host whose agent had stopped, 100 KB on a new connection took 0.42 s, instead of 4 ms.

**Cause.** The agent only raised the floor. The kernel still gave each new connection 4 KB, and paid more when a packet passed, which was TCP's probe after 200 ms.

**Fix.** One value of the floor now says that the host holds nothing back. While its agent is absent, the kernel then only watches the connections that no agent has taken up, so a later agent can still schedule them. The same 100 KB took 4 to 81 ms on crowded cores (emulated).

**Test.** `TestAReleasedHostWithNoAgentHoldsNoNewConnection` reads the window of a new connection, and no longer times it.
