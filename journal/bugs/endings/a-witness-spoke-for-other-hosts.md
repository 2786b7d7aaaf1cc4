# XG5: A witness completed connections that it had never seen

2027-01-10

**Found by** a second reader of [K202's mend](a-delivered-coflow-ended-unverified.md), which had brought it. No release has it.

**How it showed.** In the planner, host 0 was a coflow's only entrance, and hosts 1 and 2 had a connection of it. Host 2 told the leader of unread bytes, and both went silent. The job gave `received` falsely, and host 0, whose own connections were sound, said `delivered`. A minute later the coflow was complete, for good. Before that mend it ended unverified. It was not staged on real processes.

**Cause.** The verdict took the only named entrance for a party to every connection, and so let it speak for all silent hosts. But entrances limit no ticket, and the manual tells users to name one and connect from every host.

**Fix.** A witness excuses only its own silence. Any other silent host that may know of a break or of unread bytes makes the coflow unverified, so `verdict.Decide` no longer looks at `Witnessed`.

We weighed having the leader note each connection that passes the entrance by, and excusing far ends where it has noted none. That note would be only in its memory, so a failover would bring the wrong ending back.

**Tests.** `TestAWitnessSpeaksOnlyForItsOwnConnections`, and `TestTheWordDoesNotWaitForItsWitness` for what stays of K202's mend. `TestEveryEndingIsAsPromised` had copied the wrong exception into its promise. It has lost that, and still tries each case with and without a witness.

**Cost.** A part of K202 is open again.

## What is left

A coflow that was `delivered` in an outage, on `received` alone, ends unverified if a far end stays silent for a minute. So it does if its own host stays silent, and was not the only entrance of its only caller. `TestDeliveredOutlastsAFarEndThatItsWitnessHasSeen` is marked as expected to fail. To excuse a far end, the leader would need proof that it had no connection but those with the witness.
