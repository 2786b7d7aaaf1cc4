# A drained host took flows from an uninformed one (D42)

2027-01-06

**Found by.** A tester of the operator's tools.

**How it showed.** After `host drain --wait` had returned, a host that was cut off from the coordinators opened a stream and a tunnel to the drained one. The guide's next step would have broken them.

**Cause.** Only the sender's directory was asked.

**Fix.** The drained agent refuses new streams and tunnels too. Pools stay exempt, and so does a stream whose reader came before the drain.

**Cost.** A host that is resumed while it hears no coordinator goes on refusing flows until it hears, as it has always refused its own programs'. A tester of this fix measured that (D85).

**Test.** `TestADrainedHostRefusesASenderThatHasNotHeard` in `internal/agent`, and `TestADrainedExitRefusesAnEntranceThatHasNotHeard` in `internal/agent/tunnel`.
