# A reservation came before its reader (G62)

2027-01-05

**Found by.** An independent reader.

**How it showed.** An independent reader looked for other ways in which [a reservation goes untold](a-reservation-was-never-told.md), and found one in a test of two hosts.
A short flow whose reader came late stayed unreserved at a full receiver, although both ports had reserved its bytes. We did not get a whole run to break `tenant_share` with it.

**Cause.** A receiver takes no reservation for a flow that has no reader. The sender had told it, had nothing more to reserve, and so never told it again.

**Fix.** When the reader comes, the sender repeats a reservation that is unmatched.

**Cost.** One message for such a flow.

**Test.** `TestAReservationThatCameBeforeTheReaderIsToldAgain` in `internal/sched/host`.
