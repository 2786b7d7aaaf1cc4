# DA2: A pod that reused an address was taken for the old one

2027-01-09

**Found by.** An independent tester of connections in place.

**How it showed.** The old pod's namespace still had its file. The new pod's claim was refused, and an unclaimed connection ran at 5 Gbps on ports of 100 Mbps.

**Cause.** The agent took the oldest pod that had last been seen with the address.

**Fix.** It takes the newest. The connection ran at 87 to 98 Mbps.

**Cost.** None.

**Tests.** `TestAPodThatReusesAnAddressIsNotTakenForTheOldOne` in `internal/agent/inplace`.
