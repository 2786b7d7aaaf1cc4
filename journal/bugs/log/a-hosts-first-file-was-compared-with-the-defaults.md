# A host's first `join --config` ignored the coordinators, and undid its edits (OC7)

2027-01-09

**Found by** an independent tester.

**How it showed.** A host had joined without `--config`. After its members were replaced, `join --config` exited 0 and left it the removed ones. It also widened the host's own `tunnel_ports`.

**Cause.** With no earlier copy of the file, `join` compared its keys with the defaults, and its coordinators with themselves.

**Fix.** It compares both with what the leader gave. Only the run that joins keeps the leader's coordinators.

**GC4.** Another independent tester showed that a host which joined under 0.3.0 still lost its edits, since it has no record of what it was given. It now keeps each key that it sets, and `join` names those. It takes the file's other keys and its coordinators.
That costs an edit by hand if the file has changed such a key. A key that was removed on the host comes back, since that leaves the same bytes as one that was never given.

**Tests.** `TestAHostsFirstFileGivesItCoordinatorsAndLeavesItsEdits` and `TestAFirstFileLeavesTheEditsOfAHostThatAnEarlierReleaseJoined`.
