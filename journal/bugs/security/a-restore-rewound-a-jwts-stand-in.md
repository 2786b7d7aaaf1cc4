# VD5, GF2: After a restore, a JWT's standing ticket outlived its issuer

2027-01-09

**Found by** an independent tester of [U26's fix](a-jwts-standing-ticket-outlived-its-issuer.md).

**How it showed.** A rule was removed after a backup, and a JWT then got a standing ticket. After the restore and `issuer remove`, that ticket still opened tunnels.

**Cause.** Stand-ins were numbered by the revocations before them, and the restore rewound those. The ticket named the second, and the removal revoked the first.

**Fix.** All of an issuer's stand-ins share one token ID, which agents already know how to revoke. Removing the issuer does so.
Revoking several numbers ahead would have been a guess. A list of good stand-ins in the directory would make an agent with an old one refuse sound tickets. Neither was built.

**GF2.** At first, removing any rule within 14 days of a restore revoked that ID too. Another independent tester showed that a second restore then rewound the ID, and left tickets working where the earlier code had voided them. That part is undone.

**Still open.** IDs and stand-ins are still numbered by their revocations. So an issuer or rule that was removed and set again after the backup needs both steps repeated. No fix was built.

**Tests.** `TestRemovingAnIssuerVoidsTheTicketsOfWhatARestoreHasUndone` and `TestRemovingAnIssuerVoidsItsTicketsAfterASecondRestore`. `TestRemovingAnIssuerVoidsTheTicketsOfItsUndoneReturn` is expected to fail.
