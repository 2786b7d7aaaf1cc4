# K202, XG1: A delivered coflow ended unverified, and a new agent spoke for its predecessor

2027-01-10

**Found by** the second reader of the saved answers, and by the author of [XG1's first mend](delivered-overruled-a-known-break.md).

**How it showed.** A block was told `delivered` in an outage, on `received` alone. Its host never returned, and the coflow ended unverified (K202). And an agent said delivered of its own sound connections, although its predecessor could have seen a break (XG1).

**Cause.** The leader waited for the very host that had checked. That host took its own tally for the host's whole past.

**Fix.** An agent speaks only for a coflow whose ticket it has signed, or which the log has after its own start. The custodian's copy of the seal then says that this host was a witness, and the log keeps that if it is the only entrance of the only caller.
The leader does not wait for that host. It waits for other silent ones for its usual minute, since one may know of a break. At first it then completed the coflow, which [was wrong](a-witness-spoke-for-other-hosts.md). A known break still fails it, which is where `accept_broken` had gone wrong.

**Tests.** `TestDeliveredByTheWordAloneOutlastsItsHost` and `TestAHostSaysNoDeliveredOfACoflowThatIsOlderThanItsAgent`.

**Cost.** A block that has not confirmed its bytes, and whose agent has restarted since it began, waits for a leader. A seal in the log has one more flag.
