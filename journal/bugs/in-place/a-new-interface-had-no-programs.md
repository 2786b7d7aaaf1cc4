# An interface that was made again had no programs (T31)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** An interface that was deleted and made again had no programs until the agent restarted, so its connections ran unscheduled.

**Cause.** The agent attached to each interface once.

**Fix.** It [reads the interfaces every second](an-interface-changed-unnoticed.md), and attaches again to one whose index has changed.

**Cost.** Until then, connections on the new interface run unscheduled.

**Test.** `TestAnInterfaceThatIsMadeAgainGetsItsPrograms`, in `internal/agent/inplace`.
