# An answer in HTTP excused an exception (VD1)

2027-01-09

**Found by.** An independent tester of [QC12's first fix](a-full-pool-of-urllib3-failed-a-block.md), which caused it.

**How it showed.** A server answered `CONNECT` with 200, and a child that wrote to the socket then failed. The server read a short stream and a clean end. If the job caught the exception, the coflow completed.

**Cause.** The block took any final status of HTTP/1 for the end of a request. After `CONNECT` it starts a stream, and the block does not see a child's writes.

**Fix.** The block no longer looks at what the server says. Go had the same mistake, and lost it too.

**Test.** The case `an_answer_in_http_excuses_no_exception`, and `TestAnAnswerToConnectEndsNoFailedGoJobsStream`.
