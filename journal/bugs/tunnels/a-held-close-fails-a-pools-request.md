# A held close fails a pool's request (QJ2, open)

2027-01-09

**Found by.** An independent tester of [QF1's fix](../clients/a-panicking-server-completes.md), which caused it.

**How it shows.** A server with threads closed idle connections after 200 ms, and urllib3 posted through `forward` every 212 ms. 15 of 30 requests failed, and so did the coflow. None did at 240 ms, or in 0.3.0.

**Cause.** The agent holds such a server's close for 20 ms. TCP's own race between a close and a request grows by that.

| option | result |
| --- | --- |
| Pass the close on, and delay only the verdict. | Not built. The reader would take half an answer for the whole again. |
| Do not wait if the server had been silent. | Not built. It would miss one that computes and then panics. |

**Why it stays.** This failure is visible, and the bug that the wait mends is a false `complete`.

**Test.** `TestAClientCanSeeItsServersCloseAtOnce` is expected to fail.
