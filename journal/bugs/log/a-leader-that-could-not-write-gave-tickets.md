# A leader that could not write gave out tickets (C71)

2027-01-06

**Found by.** A tester of the core.

**How it showed.** With the coordinators' disks full, a tenant whose limit was 2 got 40 provisional tickets, and two for one name. When there was room again, 39 coflows were active.

**Cause.** The leader answered with the ticket although the log had refused the entry, and then forgot the proposal. So nothing counted it.

**Fix.** The client gets the refusal, and tries again. If the log refuses an entry only after its ticket has left, the proposal goes on counting for the rest of the term.

**Cost.** After such a refusal, some registrations wait for their commit that need not have.

**Test.** `TestALeaderThatCannotWriteGivesNoProvisionalTicket` in `test/disks`.
