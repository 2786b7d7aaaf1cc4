# YO4: A standing ticket outlived its JWT by 14 days

2027-01-10

**Found by** a tester of the operator's tools.

**How it showed.** A JWT that was valid for 6 s got a ticket for 14 days, which carried bytes after the JWT had expired. A single JWT cannot be revoked, so a leaver kept that access.

**Cause.** [X84's fix](a-standing-ticket-outlived-an-expired-token.md) spared JWTs on purpose, so that their tickets would outlast an outage. The documents meanwhile say that short lives are a JWT's only defence.

**Fix.** One function gives a call's credential, with its end, for both standing tickets and quotas. A quota's end no longer comes from a cache that may just have been emptied.

**Test.** `TestAStandingTicketExpiresWithItsJWT`.

**Cost.** In an outage that outlasts its JWT, a job opens no further connection with a standing ticket. Open ones go on. The connectors already ask again, as for a token that expires. Tickets of 0.4.0 run out as before.
