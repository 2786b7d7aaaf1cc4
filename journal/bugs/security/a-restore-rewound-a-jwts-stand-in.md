# VD5: After a restore, a JWT's standing ticket outlived its issuer

2027-01-09

**Found by** an independent tester of [U26's fix](a-jwts-standing-ticket-outlived-its-issuer.md).

**How it showed.** A rule was removed after a backup, and a JWT then got a standing ticket. After the restore and `issuer remove`, that ticket still opened tunnels.

**Cause.** Stand-ins were numbered by the revocations before them, and the restore rewound those. The ticket named the second, and the removal revoked the first.

**Fix.** All of an issuer's stand-ins share one token ID, which agents already know how to revoke. Removing the issuer does so, and so does removing any of its rules within 14 days of a restore.
Revoking several numbers ahead would have been a guess. A list of good stand-ins in the directory would make an agent with an old one refuse sound tickets. Neither was built.

**Cost.** In those 14 days, a rule's removal voids its sibling rules' tickets too. An issuer that was removed and set again after the backup needs both steps repeated, as the runbook says.

**Test.** `TestRemovingAnIssuerVoidsTheTicketsOfWhatARestoreHasUndone`.
