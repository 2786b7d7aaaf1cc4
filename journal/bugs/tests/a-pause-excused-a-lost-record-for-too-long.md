# A pause excused a lost record for too long (A63)

2027-01-05

**Found by.** The simulator's `torture`.

**How it showed.** A coflow may fail for a host's lost record only if it is older than that host's next agent. The audit inferred that agent's start from the faults, and raised a false alarm in seed 803366 of `torture --scale 250`, where the agent was late.
A first mend put the start off until the end of any pause. But a simulated agent starts within 0.7 s, even in a pause of minutes, so all that was registered in the rest of the pause could fail unnoticed.

**Cause.** The agents' starts were among their events, but not in the digest that the check reads.

**Fix.** A digest lists them, and the check takes the first after the fault. It takes the fault's end if that is later, or if no start is on the record.

**Cost.** Digests have version 6, so `audit` refuses the saved digests of earlier builds.

**Test.** `TestARebootIsACauseOnlyUntilTheNextAgentHasStarted` in `internal/lab/audit` plants three records that the wider rule passed.
