# YO9: After lost credentials, `join` as root locked the agent out

2027-01-10

**Found by** a tester of the operator's tools.

**How it showed.** With `node.pem` lost, `join` succeeded, and the agent then failed with "permission denied".

**Cause.** A replaced file kept its owner, but a missing one became root's.

**Fix.** A node's file that root writes anew goes to the owner of its directory. That covers the roots and the configuration too. Backups stay root's.

**Test.** `TestRootJoinsALostHostAnewForTheAgentsUser`.

**Cost.** None.
