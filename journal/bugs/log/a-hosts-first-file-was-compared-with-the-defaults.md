# A host's first `join --config` ignored the coordinators, and undid its edits (OC7)

2027-01-09

**Found by** an independent tester.

**How it showed.** A host had joined without `--config`. After its members were replaced, `join --config` exited 0 and left it the removed ones. It also widened the host's own `tunnel_ports`.

**Cause.** With no earlier copy of the file, `join` compared its keys with the defaults, and its coordinators with themselves.

**Fix.** It compares both with what the leader gave. Only the run that joins keeps the leader's coordinators. A host that joined under 0.3.0 has no record of what it was given, so each key that the file sets still replaces its own, and `join` names them.

**Test.** `TestAHostsFirstFileGivesItCoordinatorsAndLeavesItsEdits`.

Another independent tester showed that rest on a real upgrade. It is open as GC4, with no test.
