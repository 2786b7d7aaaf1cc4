# YO3: Removing one of two Kubernetes issuers voided none of its tickets

2027-01-10

**Found by** a tester of the operator's tools.

**How it showed.** Two issuers had the URL that every Kubernetes cluster has, one audience, one rule and different keys. After one was removed, its standing tickets still carried bytes.

**Cause.** Stand-ins were drawn from the URL, the audience and the rule, so the twins shared theirs, and the removed rule was found among those kept.

**Fix.** The issuer's name is part of its ID. Tickets of protocol 14 name the stand-in without it, so a removal also revokes that one, for the 14 days that they may last.

**Test.** `TestRemovingOneOfTwinIssuersVoidsOnlyItsTickets`, and `TestAJWTsTicketOfProtocol14LastsUntilItsRuleGoes` with a stand-in that the old code drew.

**Cost.** Setting an issuer under a new name and removing the old one now voids its tickets. A removal also voids the twin's tickets from before the upgrade, and their holders ask again.
