# A host that joined anew lost its edits, with encrypt_payload (O3)

2027-01-09

**Found by.** An independent tester.

**How it showed.** After `host remove`, `join` exited 0 and named no change. The agent then ran without encryption, and with wider `tunnel_ports`. The guide prescribes those steps for a leaked key.

**Cause.** Joining replaced the host's file with the leader's text, and deleted `followed.toml`. A file with a typing error was replaced too, and a damaged `followed.toml` counted as none, which let the cluster's file overwrite edits.

**Fix.** Joining anew changes only the host's identity, the settings and the coordinators. All else follows the rule of a host that was never removed. A file that exists and cannot be read is an error.
We weighed taking the leader's value for each key that has its default. That would reopen the tunnels of a host whose operator had emptied `tunnel_ports`.

**Cost.** Removing a host no longer refreshes its configuration; `join --config` does.

**Test.** `TestAHostThatJoinsAnewKeepsItsEdits` in `cli`.

**The fix's own bug (OB1).** An independent tester turned `encrypt_payload` on at the coordinators, and a host that joined anew kept it off: every difference had passed for an edit.
`join` now keeps what the leader gave in `given.toml`, and takes each key that has changed there since, so that cost is gone. A host that joined under an older release has no such file, and takes only encryption.
`TestAHostThatJoinsAnewTakesWhatTheLeaderHasChanged` shows it.
