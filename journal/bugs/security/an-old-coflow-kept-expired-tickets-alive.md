# An old coflow kept expired tickets alive (N86)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** No clock had jumped, yet every tenant's expired tickets worked again once the coordinators' machines had rebooted.

**Cause.** In [A47's fix](a-jump-of-the-leaders-clock-expired-every-ticket.md), a leader with no time for a coflow on its own monotonic clock counted from the start of its term.
So each election put the tickets' clock back to that registration, for as long as a tenant kept the coflow unfinished.

**Fix.** Such a coflow holds nothing back. A ticket thus outlasts its expiry by at most the 14 days after the last registration before a jump.

**Cost.** A jump expires a coflow's tickets if the leader's machine has rebooted since its registration. That is part of N82.

**Test.** `TestAnOldCoflowKeepsNoTicketAlive` in `test/clocks`.
