# Joining anew as root left a key that the agent could not read (OC2)

2027-01-09

**Found by** an independent tester.

**How it showed.** After `host remove`, root's `join` succeeded, and the unit's agent exited with "permission denied".

**Cause.** `join` deleted `node.pem` first, so that a crash leaves no mixture of two hosts. Its replacement then had no owner to inherit.

**Fix.** It empties the file. A host with an empty one joins anew too.

**Test.** `TestAHostThatRootJoinsAnewKeepsItsKeysOwner`.
