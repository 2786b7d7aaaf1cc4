# An interface changed, and the agent did not notice (T14)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** After a change of MAC address, transfers were 30 times slower, and a cancelled coflow's reader hung.

**Cause.** The agent read each interface once. The packets that it hands to TCP then went to an address that the host no longer had.

**Fix.** It reads the interfaces every second.

**Cost.** A list of the host's interfaces every second. Until then, connections trickle.

**Test,** in `internal/agent/inplace`. `TestCancellingResetsAConnectionAfterTheInterfaceChangesItsAddress`.
