# A writer that was still flushing hung its block (QF5)

2027-01-09

**Found by.** An independent tester of [the rule for ends](../../decisions/an-end-needs-a-word-or-no-reader.md).

**How it showed.** asyncio closed two large uploads to a serial server without draining them. The second's `wait_closed()` never returned.

**Cause.** The block took it that no job waits for a connection that it has closed.

**Fix.** It asks about every connection whose descriptor is still open.

**Test.** The case `a_closed_writer_that_still_flushes_waits_for_no_server_for_ever`.
