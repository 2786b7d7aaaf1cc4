# A connect sends a held end after a greeting (QB4)

2027-01-09

**Found by.** An independent tester of the clients' fixes.

**How it showed.** A server greeted, half-closed and read on. One task closed its asyncio writer after another had failed, and a third connected. The block raised, but the server had read a clean end.

**Cause.** `connect` ends a closed writer whose server has answered and hung up, so that a long job keeps few files. It [cannot tell](../../decisions/a-python-block-does-not-guess.md#what-is-left-of-t210) a half-close from a close.

**Fix.** None yet. Holding every such end is simple, and was not built. An ordinary asyncio client would then use up 1,024 files within about 500 requests. We also expect a server's kernel to answer an end that is over a minute late with a reset. The far agent should say whether the server has closed.

**Test.** `TestAConnectSendsNoHeldEndAfterAGreeting` is expected to fail.
