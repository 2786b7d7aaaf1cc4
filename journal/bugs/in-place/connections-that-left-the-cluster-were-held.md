# Connections that left the cluster were held to the floor (T18)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** While an agent was down, connections on its `unclaimed_ports` were held to the floor although they went to no host of the cluster.

**Cause.** The kernel knew only the listed ports, and it was the agent that let such connections go.

**Fix.** The agent gives the kernel the hosts' addresses, in [the map that also mends T13](the-kernel-intercepted-by-port-alone.md).

**Cost.** None beyond that map.

**Test.** `TestAConnectionThatLeavesTheClusterIsLeftAloneWithNoAgent`, in `internal/agent/inplace`.
