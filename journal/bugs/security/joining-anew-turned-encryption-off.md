# Joining anew turned `encrypt_payload` off (OC1)

2027-01-09

**Found by** an independent tester of [OB1's fix](joining-anew-dropped-a-hosts-edits.md).

**How it showed.** The key was set in every file, and only one member was restarted. Hosts that joined anew under another leader lost it in silence: 1,996 of 2,000 markers were readable on the wire.

**Cause.** A member gave out the agents' keys as they were at its own start, and the host took the difference between two leaders for the cluster's change.

**Fix.** The leader reads its file for each join, and refuses the join if it cannot. Since members' files can still differ, joining anew never turns encryption off. An edit or `--config` does.

**Tests.** `TestAJoiningHostGetsWhatTheLeadersFileSaysNow` and `TestJoiningAnewNeverTurnsEncryptionOff`.
