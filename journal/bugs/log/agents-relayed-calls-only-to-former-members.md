# Agents relayed calls only to former members (D33)

2027-01-06

**Found by.** A tester of the operator's tools.

**How it showed.** The members were replaced as the runbook says, and every configuration was brought up to date. Running agents held leases, but answered every registration of Spark, Python and `forward` with `no_coordinator`.

**Cause.** An agent read the coordinators' API addresses once, at its start. Its renewals of certificates used the same list.

**Fix.** It looks at its file each second, and relays to the members that are listed now. A renewal reads the file too. A file that cannot be used changes nothing but to bring back the list of the start.

**Cost.** One `stat` a second. An agent whose file nobody updates still relays only to the members in it, and the runbook now says so.

**Test.** `TestRunningNodesTakeUpANewListOfMembers` in `test/members`.
