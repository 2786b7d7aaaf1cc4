# An upgrade let removed hosts back in (D44)

2027-01-06

**Found by.** A tester of the operator's tools, who tried to break [X94's fix](removed-hosts-were-listed-for-ever.md).

**How it showed.** The coordinators were upgraded across that fix, and the agents not yet. Those agents took a removed tenant's ticket again, and a removed host's flow.

**Cause.** The directory had changed its meaning within one protocol, so nothing kept the two builds apart.

**Fix.** The protocol is 11. That also covers the other formats that have changed since: leases, acknowledgements, ledgers, seals, the setup and snapshots.

**Cost.** Builds of protocol 10, which was never released, cannot be upgraded with jobs running. Their backups restore.

**Test.** `go test ./test/e2e -run 'Upgrade|Release'` shows that builds with no protocol in common refuse each other. No test starts a build of protocol 10.
