# Removed hosts were listed for ever (X94)

2027-01-06

**Found by.** A tester of the bounds.

**How it showed.** The setup and every agent's directory grew by an entry for each host that was ever removed. A hundred new hosts a day made 36,500 entries a year, and the holder of a join token could add far more.

**Cause.** The entry was what made nodes refuse the host's certificate. They let in a host that they did not know, since it might have joined a moment ago.

**Fix.** Numbers are given out in rising order, and never twice. The directory now states the next number, and has no entries for removed hosts. A host that is not listed is refused if its number is lower, and otherwise may be new.
The setup keeps only the highest number that was removed. Tenants are treated in the same way.

Dropping each entry after its certificate's year was the other option. It needs a clock that never jumps, and revives the certificate at any node whose clock is behind. The rule above needs no clock.

**Cost.** The directory has two new fields. A node of an earlier build would not refuse the hosts and tenants that this one has removed, so [the protocol was raised](an-upgrade-let-removed-hosts-back-in.md).

**Test.** `TestRemovedHostsAreForgottenInTheEnd` and `TestNoRemovedHostsNumberIsGivenAgain` in `internal/coordinator/registry`, and `TestAnUnlistedHostIsRefusedUnlessItMayBeNewerThanTheDirectory` in `internal/agent`. `TestImpostors` and `TestTickets` try a removed host and tenant on a running cluster.
