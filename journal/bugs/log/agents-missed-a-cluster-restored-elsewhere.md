# Running agents never found a cluster that was restored elsewhere (O2)

2027-01-09

**Found by.** An independent tester.

**How it showed.** After a restore at new addresses, and a change to `[[coordinators]]` in every file, 0 of 3 hosts were live until their agents were restarted.

**Cause.** Only the relay of the HTTP API followed the file. The control connections read it once, and afterwards learned of members only from a leader.
The list of the coordinators' ports that are never scheduled in place was read once too.

**Fix.** The relay and the control connections share one watcher of the file. The exempt ports are read anew with each look-up of the hosts.

**Test.** `TestRunningAgentsFindAClusterThatIsRestoredElsewhere` in `test/members`.
