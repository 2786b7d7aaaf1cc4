# A wrapper failed whole fetches in TLS (QF6)

2027-01-09

**Found by.** An independent tester of [the rule for ends](../../decisions/an-end-needs-a-word-or-no-reader.md), which caused it.

**How it showed.** A wrapper whose `Close` calls `CloseWrite` failed its block if the server had closed first.

**Cause.** TLS's closing message went to a socket that was gone.

**Fix.** After an answer, that `CloseWrite` asks whether the server has closed, and then sends no such message. That costs a round trip between the agents. The manual now warns that such a wrapper also vouches for a failed request.

**Test.** `TestAServerThatHasAnsweredAndClosedIsSentNoClosingMessage`.
