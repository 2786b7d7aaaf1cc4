# GA9: A claim for a complete coflow was accepted, and ran free

2027-01-09

**Found by.** An independent tester.

**How it showed.** Three seconds after its coflow had completed, a claim on a host that was new to it got 200. Its connection then ran at 5,000 Mbps over ports of 100.

**Cause.** A host asked the leader first only about tickets that were no newer than some cancelled or failed coflow. Its next lease then ended the claim.

**Fix.** Every ending raises the tenant's mark, so the claim gets `coflow_closed`. From protocol 13 the mark outlasts a failover. A host with no leader still cannot know.

**Cost.** Once a newer coflow of its tenant has completed, a coflow waits for one answer of the leader on each host that is new to it. A lease has a row for each tenant with an ending since the last. The simulator's headline figures did not change.

**Tests.** `TestHostsAreToldToAskAboutACompleteCoflowsTicket` in `plan`, and `TestTheNextLeaderHasHostsAskAboutACompleteCoflow` in `registry`.
