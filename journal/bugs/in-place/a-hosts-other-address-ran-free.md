# A host's other address runs free (W2)

2027-01-09

**Found by.** An independent tester.

**How it shows.** A listed port at a second IPv4 address, or at the IPv6 one, carries several Gbps on a port of 100 Mbps, and counts as no escape.

**Cause,** by reading. A client's host knows only each agent's own address.

**Still open;** no fix has been tried. Agents would have to publish all addresses of their listed interfaces.

**Test.** `TestAListedPortIsScheduledAtAHostsOtherAddress` is expected to fail.
