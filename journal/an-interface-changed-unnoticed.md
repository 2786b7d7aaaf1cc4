# An interface changed, and the agent did not notice (T14, T31)

2027-01-05

**How it showed.** After a change of MAC address, transfers were 30 times slower, and a cancelled coflow's reader hung. An interface that was deleted and made again had no programs until the agent restarted (T31).

**Cause.** The agent read each interface once. The packets that it hands to TCP then went to an address that the host no longer had.

**Fix.** It reads the interfaces every second, and attaches again to one whose index has changed.

**Cost.** A list of the host's interfaces every second. Until then, connections trickle, or on a new interface run unscheduled.

**Tests,** in `internal/agent/inplace`. `TestCancellingResetsAConnectionAfterTheInterfaceChangesItsAddress` and `TestAnInterfaceThatIsMadeAgainGetsItsPrograms`.
