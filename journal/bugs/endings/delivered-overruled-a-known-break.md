# XG1: Delivered overruled a break that a host knew of

2027-01-10

**Found by** the second reader of the saved answers.

**How it showed.** A server closed with an upload unread. The job sealed with `received` alone and `"until": "delivered"`, at a host that was cut off. It was told delivered, and the coflow ended complete, if that agent had restarted or the entrance was another host. Without `until` it failed, as it should.

**Cause.** [K202's fix](delivered-was-said-of-a-seal-in-memory.md) added `accept_broken` to the seal, so that it would wait for no silent host. It assumed that this agent had seen every connection, and took an empty tally for a clean one. But `accept_broken` also overrules the hosts that know better.

**Fix.** The seal stays as the job gave it. Without `accept_broken`, a host says delivered only if it has seen connections of the coflow, and each was read to its end.
We weighed a third word in the seal, which would excuse only the silence of the host that had checked. It needs a field in the log and a rule in the verdict, and is still false after a restart, so we left it.

**Tests.** `TestAHostSaysNoDeliveredOfConnectionsThatItHasNotSeen` and `TestACustodianGetsTheJobsOwnSealAndNoToken`.
`TestDeliveredOutlastsItsHost` and `TestASealUntilDeliveredIsLeftWithTheHomeOnlyInAnOutageAndWithTheWord` sealed coflows with no connection by the word alone, which is this bug. They now give both words, as a block that confirms does.

**Cost.** In an outage, a block that has opened no connection and confirmed nothing waits for a leader.

## Still open

An agent that has seen only sound connections still says delivered of a false word, if the break was between other hosts, whether or not they are entrances. A ticket opens connections on any host, so only asking all of them, or never saying delivered on the word alone, would close that. The leader then judges that seal like any other.
The case of a restart is [mended](a-delivered-coflow-ended-unverified.md), and so is K202 [in part](a-witness-spoke-for-other-hosts.md#what-is-left).
