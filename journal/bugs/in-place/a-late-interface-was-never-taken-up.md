# An interface that comes after the agent is never taken up (W1)

2027-01-09

**Found by.** An independent tester.

**How it showed.** With `flannel.1` listed and made just after the start, not even `eth0` was scheduled. `/readyz` passed.

**Cause.** One missing name failed the load, which was never repeated.

**Fix.** The agent attaches to the listed interfaces that exist, and takes up the others within a second of their coming. With none it refuses claims, so programs take tunnels.
While one is missing, or the programs cannot be loaded or attached, `/readyz` fails, and the cluster's `doctor` warns of the host.

**Cost.** A rolling update under Kubernetes now stops at nodes that are set to schedule in place and cannot. A connection that opens on a new interface within that second runs free, and counts as an escape.

**Test.** `TestAnAgentTakesUpAnInterfaceThatComesAfterIt`.
