# The audit's search was timed by the wall clock

2027-01-10

**Found by.** A run of CI at a load average of 180, in which the simulator's short tests had the lowest priority.

**How it showed.** `TestAnUrgentCoflowPassesItsTenantsShorterOne` was void for `registration_durable`, since one history was "too tangled". The whole run had eight calls.

**Cause.** The search for an order of calls had 10 s of real time, and its goroutine had no core for that long. Nothing else in the simulator's verdict reads a real clock.

**Fix.** The search has 30 million steps. The tangled history of the audit's own test takes 0.1 s for a hundredth of those, so that is as much as an idle core did before.

**Test.** `TestWhatTheRecordCannotDecideIsVoid`, whose search now runs out of steps.
