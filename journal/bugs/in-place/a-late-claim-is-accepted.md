# GA9: A claim for a complete coflow is accepted, and runs free

2027-01-09

**Found by.** An independent tester.

**How it shows.** Three seconds after its coflow has completed, a claim on a host that is new to it gets 200. Its connection then runs at 5,000 Mbps over ports of 100.

**Cause.** A host asks the leader first only about tickets that are no newer than some cancelled or failed coflow. Its next lease then ends the claim.

**Still open.** We tried letting every ending raise that mark, in `Planner.joinChanges` and, from protocol 13, in `Registry.end`. All three of the tester's claims then got `coflow_closed`, and the simulator's headline figures stayed the same.
But most older coflows would then wait for one answer of the leader on each host that is new to them. The long simulations were not run to their end with it, nor the tests in place, so it is not in yet.

**Test.** `TestHostsAreToldToAskAboutACompleteCoflowsTicket` in `plan` is expected to fail.
