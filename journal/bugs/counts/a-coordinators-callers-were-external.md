# A coordinator's callers were external (ZW4)

2027-01-10

**Found by.** A tester of the outside world.

**How it showed.** A coordinator shared a machine with an agent, and the other coordinators' network was listed with no port. Their Raft traffic to it was scheduled, and billed to the default tenant.

**Cause.** A connection was left out if its far end was a coordinator's listening port, but not if its near end was.

**Fix.** Either end counts.

**Cost.** One more look into a map, for segments of listed servers.

**Test.** `TestCallsToACoordinatorOnTheHostAreNotExternal` in `internal/agent/inplace/external`.
