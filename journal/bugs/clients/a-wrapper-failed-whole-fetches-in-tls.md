# A wrapper failed whole fetches in TLS (QF6)

2027-01-09

**Found by.** An independent tester of [the rule for ends](../../decisions/an-end-needs-a-word-or-no-reader.md), which caused it.

**How it showed.** A wrapper whose `Close` calls `CloseWrite` failed its block if the server had closed first.

**Cause.** TLS's closing message went to a socket that was gone.

**Fix.** After an answer, that `CloseWrite` asks whether the server has closed, and then sends no such message. That costs a round trip between the agents. The manual now warns that such a wrapper also vouches for a failed request.

**Test.** `TestAServerThatHasAnsweredAndClosedIsSentNoClosingMessage`.

**It came back in part.** TLS's own `CloseWrite` asked too, and timed out while the far agent was paused (QG2). We took the question out of that path, and turned the test to the wrapper. A second reader rejected that change, and the old test failed again.
That `CloseWrite` now asks only if the job has read the server's end, and gives the message its 5 s afresh. A paused far agent can delay it by 10 s. The wrapper's case is `TestAWrapperSendsNoClosingMessageToAServerThatHasClosed`.
