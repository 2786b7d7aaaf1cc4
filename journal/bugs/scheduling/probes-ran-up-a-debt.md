# A crowd's probes ran up a debt that starved another team (ZG3)

2027-01-10

**Found by** a tester of the guards between tenants, on real processes.

**How it showed.** A department had a cap of 1 Mbps. One team ran 200 coflows in place for 20 s, got 171 Mbit by probes, and cancelled them. Another team's only coflow then got 3 Mbit in 62 s on an idle port.

**Cause.** Probes pass an empty bucket, and paid it all the same. The bucket of the team and that of its department were thus 150 s in debt.

**Fix.** A cap owes at most 100 ms of its rate, or one grant beyond its overdraft if that is more. Without the second term, a segment that takes longer than 100 ms of a low cap would be partly free, and a single coflow would pass its cap.

**Cost.** What a crowd takes by probes beyond its cap is never made up for. The cap's promise has always left probes out.

**Test.** `TestACrowdsProbesLeaveItsDepartmentNoLongDebt` in `sched/gate`. Before the fix the other team had 0.00 of the cap.
