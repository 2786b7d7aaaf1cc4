# VD5, GF2: After a restore, a JWT's standing ticket outlived its issuer

2027-01-09

**Found by** an independent tester of [U26's fix](a-jwts-standing-ticket-outlived-its-issuer.md).

**How it showed.** A rule was removed after a backup, and a JWT then got a standing ticket. After the restore and `issuer remove`, that ticket still opened tunnels.

**Cause.** Stand-ins were numbered by the revocations before them, and the restore rewound those. The ticket named the second, and the removal revoked the first.

**Fix.** All of an issuer's stand-ins share one token ID, which agents already know how to revoke. Removing the issuer does so.
Revoking several numbers ahead would have been a guess. A list of good stand-ins in the directory would make an agent with an old one refuse sound tickets. Neither was built.

**GF2.** At first, removing any rule within 14 days of a restore revoked that ID too. Another independent tester showed that a second restore then rewound the ID, and left tickets working where the earlier code had voided them. That part is undone.

**The rest of GF2.** IDs and stand-ins are numbered by their revocations. So if an issuer or rule was removed and set again after the backup, its removal after the restore missed the later number.
No list of revocations can cover numbers that the cluster has forgotten. Now a JWT's ticket states its epoch, and a cluster that has lost history lists its good stand-ins in the directory.
An agent refuses an unlisted ticket only if that is of an earlier epoch than its directory, so an old directory refuses no newer ticket.

**Cost.** The restore itself voids the tickets of rules that were set after the backup, and ends their connections. Both fields are of protocol 13, so tickets from before `upgrade finish` have only the revocations, and a restored cluster lists nothing until then.

**Tests.** `TestRemovingAnIssuerVoidsTheTicketsOfWhatARestoreHasUndone` and `TestRemovingAnIssuerVoidsItsTicketsAfterASecondRestore`. For the rest, `TestRemovingAnIssuerVoidsTheTicketsOfItsUndoneReturn`, and `TestARestoreVoidsOnlyTheJWTsTicketsThatNoRemovalCould` on real processes.
An independent reader showed that the list hid a missing revocation from the first two, so they now also try each ticket with no epoch.
`TestRemovingAnIssuerVoidsAnUndoneReturnsTicketsFromBeforeTheUpgrade` is expected to fail.

**The rest, 2027-01-09.** A ticket with no epoch could be a stored token's or an older JWT's, so agents had to take it. Now a stored token's ticket states the highest epoch, and in a cluster that has lost history an unlisted ticket with none is refused. Its holder asks again.
Refusing every older standing ticket was simpler, but would have cut the parked connections of each running Spark job in every upgrade. The marked test passes, and `TestAStoredTokensTicketOutlastsARestoreIfItSaysSo` is new.
