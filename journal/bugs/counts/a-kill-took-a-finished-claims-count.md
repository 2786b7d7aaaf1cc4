# A kill took a finished claim's count

2027-01-10

**How it showed.** `TestPromisedClaimsAreCountedExactlyThroughKillsAndPauses` was once 4,337 bytes short on a listed port. [Its first mend](an-unanswered-claim-left-bytes-unbilled.md) was a guess.

**Finding it.** We took that mend out, and killed only one agent, 30 times in each run.

| killed | kills | runs that were short |
| --- | --- | --- |
| the server's agent | 90 | 0 |
| the judge | 90 | 1, by 4,316 bytes |

The test kills the judge twice on a listed port, so it would have failed in about one run of 45.

**Cause.** The judge accepts the server's flow, counts it, takes it off the bill and deletes the claim's note, all in one step. The count is then only in its memory, for up to 100 ms.
On a listed port the server's host counts only once it has heard that the judge has accepted. If the judge dies before that word has left, its successor refuses the flow, and nobody has the bytes.

We forced that order. The switch drops the judge's answers, no leader runs, and the judge's disk is emptied. The count was then 100 of 4,437: the same 4,337 short.

So the guess was right, but it mended only that order. With both agents killed just after a claim's end, both counts went, on any port. `usage` had 4,437 of 8,874 bytes, and did not call itself a lower bound.
It also let the server count a claim that the judge had never accepted, which a long cut could have billed twice.

| option | verdict |
| --- | --- |
| The server counts a young claim that has closed in order. | The first mend, now deleted. See above. |
| The judge confirms a flow only once its count is saved. | Not built. It puts an append on every claim's path. |
| The kernel's book of usage takes the unsaved counts. | Not built. Each commit would encode all claims of the last 100 ms. |
| The note goes later, as it is. | Not built. Its slot may be another connection's by then. |
| **The note is replaced by one with only the counts.** | **Chosen.** It goes once they are saved and a leader has answered. A stale watermark is still true, so the next agent just tells them again. |

**Cost.** One more system call for each claim on each host, and a small encoding. That was not timed. A host keeps at most 4,096 such notes.

**A wrong step.** The first forced test passed without any mend. The dead judge's kernel repeated the dropped answers once the switch was healed. The test now destroys that link.

**Tests.** `TestACountOutlivesTheAgentsThatHaveJustEndedItsClaim`.
