# A late administrator's call undid a later one (C9)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** A proxy held a call that set the mode. Its repeat and a later change were acknowledged, and then the held copy arrived and undid that change.

**Cause.** Nothing told a late copy from a new call.

**Fix.** Administrators' calls carry a generation, as registrations do. A client repeats a call in a higher one than its unanswered copies had, the leader saves that before it acts, and it refuses lower ones.
Sending the setup's revision instead would have made every call contend with every host that joins. A change also holds the setup's lock until its entry is applied, even if its caller has left, so its repeat no longer conflicts with it.

**Cost.** A repeated call costs one more commit, and a new client's first change one more round trip. A caller that sends no `Shufflefair-Generation` header, such as `curl`, is not protected.

**Tests.** `TestALateCopyOfAnAdministratorsCallUndoesNothing` in `test/members`.
