# ZD1: A partition failed coflows that moved

2027-01-10

**Found by.** A tester of reboots and cuts, in 3 of 3 runs with an idle time-out of 15 s, and 1 of 2 with the default.

**How it showed.** A partition left two hosts with a minority of the coordinators. Their three coflows moved in every second, at the floor. The majority's leader failed all three as abandoned, and at the repair the running stream failed and the claimed connection was reset.

**Cause.** `failIfAbandoned` counted the time in which it heard nothing as time in which nothing happened. A test demanded just that of a silent host.

**Fix.** No coflow is abandoned while any host is silent, until that host has been silent for an hour or is removed. A host that returns gets 7 s more, to repeat the seals that it has kept. No coflow outlives its time-out by over an hour, however many hosts come and go. The reason names the silent or removed hosts that took part. See [the decision](../../decisions/silence-is-no-evidence.md).

**Tests.** `TestAPartitionFailsNoCoflowThatMayMoveBehindIt`, `TestTheReasonNamesARemovedHostThatTookPart` and `TestHostsThatKeepFallingSilentPutNoTimeOutOffForEver`.

**Cost.** For an hour after any host's death, a dead job's coflows keep their tenant's places. `cancel` and `host remove` free them.
