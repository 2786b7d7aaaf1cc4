# The flows of a void provisional ticket went on (C110, C131)

2027-01-06

**Found by.** C110: a tester of the core. C131: a tester of its fix.

**How it showed.** A provisional registration was lost with its leader, and another process took its name. `Durable` failed, as it should. But flows under the void ticket went on succeeding for ten minutes, in no count and no limit, and could not be cancelled.

**Cause.** The redemption was answered with the other coflow, and changed nothing. So the ticket's ID stayed reserved, and hosts were never told.

**Fix.** Before it gives that answer, or turns a redemption down for good (C131), the leader registers the ticket's ID under the name `void-ticket-ID`, and cancels it. Both are ordinary entries, so no format has changed, and a repeated call finishes what a failover has cut short.

**Cost.** Two commits, and one cancelled coflow in the tenant's list.

**Test.** `TestTheFlowsOfAVoidTicketFail` and `TestATicketWhoseRedemptionIsTurnedDownIsCancelled` in `internal/coordinator`.
