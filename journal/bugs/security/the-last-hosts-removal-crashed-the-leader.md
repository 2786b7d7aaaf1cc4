# The removal of the last host could crash the leader (R35)

2027-01-05

**Found by.** Someone who read the code; the record does not say who.

**How it showed.** By reading, and then in a test of the planner: it divided by zero if the last host was removed while a lease was due for it.

**Cause.** [The fix of X70](one-tenants-acknowledgements-slowed-the-others.md) divided a rate by the number of hosts.

**Fix.** It divides by at least one.

**Cost.** None.

**Tests.** `plan`: `TestTheLastHostCanLeaveWhileItsLeaseIsDue`.
