# A connect sends a held end after a greeting (QB4)

2027-01-09

**Found by.** An independent tester of the clients' fixes.

**How it showed.** A server greeted, half-closed and read on. One task closed its asyncio writer after another had failed, and a third connected. The block raised, but the server had read a clean end.

**Cause.** `connect` ended a closed writer whose server had answered and hung up, so that a long job kept few files. It [cannot tell](../../decisions/a-python-block-does-not-guess.md#what-is-left-of-t210) a half-close from a close.

**Fix.** Every such end waits for the block. We had first rejected that, since an ordinary asyncio client would use up 1,024 files within 500 requests. So the block raises the soft limit on files as held ends grow. The far agent could say whether the server has closed, which was not built.

**Cost.** Each closed writer holds two files and its connection until the block ends, and a block can have 4,096. An independent tester found that a serial server which half-closes and awaits each end now hangs the job (QD5). Up to that point it makes the very calls of this bug, so no test can demand both. The job [now fails after about 6 s](../../decisions/an-end-needs-a-word-or-no-reader.md), which the case `a_server_that_waits_for_a_held_end_gets_a_reset_and_its_job_an_error` shows. A job that calls `write_eof()` first pays nothing.

**Tests.** `TestAConnectSendsNoHeldEndAfterAGreeting`, and the case `answered_writers_of_asyncio_in_turn_use_up_no_files`.
