# Provisional tickets escaped admission (X9)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** A tenant with a limit of 2 got 300 active coflows, and another tenant's first was queued.

**Cause.** It sent each provisional registration just behind a fence. The log turned the entry down, no limit counted the ticket, and it could be redeemed later whatever the limits said.

**Fix.** A tenant that holds such a ticket gets no further provisional answer until the ticket is redeemed or has expired. So it can exceed its limit only by the tickets that were in flight together: at most the limit itself, and at most 64.

**Cost.** If a client dies with such a ticket, its tenant's registrations wait for their commit for ten minutes.

**Tests.** `TestProvisionalTicketsDoNotEscapeAdmission` in `test/hostile`.
