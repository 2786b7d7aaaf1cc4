# A standing ticket outlived its expired token (X84)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A token that was valid for an hour got a standing ticket for 14 days. An expired token is not listed, and is soon forgotten, so that ticket could not be voided.

**Cause.** The ticket's life did not depend on the token's.

**Fix.** A standing ticket expires with its token. Tunnels that are open by then go on. A JWT's ticket still lasts 14 days, since JWTs are renewed within minutes, and an outage may be longer.

**Cost.** A job whose token expires during an outage can open no further tunnel with its standing ticket.

**Tests.** `TestAStandingTicketExpiresWithItsToken` in `internal/coordinator`.
