# A test of a reservation had lost its full port (G80)

2027-01-05

**Found by.** An independent reader.

**How it showed.** An independent reader took out [G62's fix](../scheduling/a-reservation-came-before-its-reader.md), and its test still passed.

**Cause.** The test shut a port by keeping room in it. A later fix made sure that kept room shuts out no overdue flow, so the flow's bytes brought the news along.

**Fix.** The test fills the port with arrivals, and checks that no byte has passed. It fails again without G62's fix.

**Cost.** None.

**Test.** `TestAReservationThatCameBeforeTheReaderIsToldAgain` in `internal/sched/host`.
