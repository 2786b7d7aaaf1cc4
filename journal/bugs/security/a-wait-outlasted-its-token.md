# A revoked token's wait was handed a ticket (GA8)

2027-01-09

**Found by.** An independent tester.

**How it showed.** `register` waited in the queue, and its token was revoked. When room came 3 s later, it printed a ticket that was good for 14 days.

**Cause.** A token was checked only as its call began, and a wait can last 10 minutes.

**Fix.** A wait checks its token again before any answer that bears a ticket. If that fails, the caller is told to try again, so a job whose token file has been renewed meanwhile goes on. An ending is still told, since it grants nothing.

**Test.** `TestAWaitThatOutlastsItsTokenGetsNoTicket` in `coordinator`.
