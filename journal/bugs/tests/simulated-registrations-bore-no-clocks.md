# The simulator's registrations bore no clocks (A81)

2027-01-05

**Found by.** The simulator's `torture`.

**How it showed.** In seed 804811 of `torture --scale 250`, ten coflows failed for a host's lost record, although they were registered a second or more after its new agent had started.

**Cause.** They had queued through one failover, and a second came just after their admission. A leader dates a record only by a coflow that it admits in order, so none could.
A real coordinator now [knows their age from the members' clocks](../endings/a-failover-forgot-how-old-a-coflow-was.md), which the simulator lacked. Without such a clock the failure remains, as a case of N81.

**Fix.** A simulated registration bears the time, as a real one does, unless it redeems a provisional ticket.

**Cost.** The simulator's members share one clock and never reboot, so only the planner's tests cover a leader that finds no time of its own.

**Test.** That seed in `TestHarshRunsWithExtras`.
