# A ticket that a revocation had voided delivered a flow (GA10)

2027-01-09

**Found by.** An independent tester.

**How it showed.** A token was revoked before a provisional ticket's commit. Five seconds later, under a healthy leader, that ticket carried 1,000 bytes.

**Cause.** A host asks the leader first only about tickets that are no newer than some cancelled or failed coflow. A revocation ended no coflow.

**Fix.** A change of the setup that ends a quota raises that mark, to 5 s ahead, for the tickets that the home signs until it hears. From protocol 13 the next leader keeps the mark.
A fenced quota raises none, since its tenant may still send.

**Cost.** After such a change, each older coflow waits for one answer of the leader on each host that is new to it.

**Tests.** `TestARevocationHasHostsAskAboutTheTicketsThatItVoids` in `registry`, and `TestLeasesTellOfTicketsThatASetupHasMadeVoid` in `plan`.
