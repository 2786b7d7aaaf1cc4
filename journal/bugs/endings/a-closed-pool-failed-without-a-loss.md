# A pool that closed unconfirmed failed its coflow (U10)

2027-01-09

**Found by.** A second reader of the endings.

**How it showed.** Both programs had read everything. The pool closed while the exit's agent was paused or dead, and the coflow failed, in 6 of 6 staged cases.

**Cause.** The entrance gave up waiting for the exit, and took the pool's end for a break by the program.

**Fix.** It is a doubt, as a cut is, unless the entrance still has bytes that the program wrote.

**Cost.** Such a coflow is unverified even if its server had not read, unless the exit says so.

**Second fix.** Three of that reader's ten coflows had no pool, and their records are gone. We found one way by reading, and staged it: a plain tunnel's client had read its whole answer, but had yet to close, when the exit's agent ended. That is a doubt now too. The client is still reset, and told.
We first included a client that had been given its server's end. A test refused that, rightly, since such a client may write on and never notice the reset.

**What is left.** A client that has had no answer to its last write, or not its end, still fails its coflow if it is cut before it has ended its stream, although its server may have read all so far.

**Tests.** `TestAPoolThatClosesUnconfirmedFailsNoCoflow` and `TestATunnelThatBreaksWithEveryByteReadFailsNoCoflow` in `internal/agent/tunnel`. Two cases of the second are marked.

**The second fix was undone.** It took a client that had read all that it was given for one that may be whole, even if it had written again since.
`TestRestartedExitNeverRepeatsBytes`, whose server never reads those bytes, then ended unverified and not failed in 7 runs of 37. That change also deleted the marked case "after its end", and a second reader rejected the deletion.

**Third fix.** It is a doubt if the client has read all that it was sent, up to its server's end, and has written nothing since the last of that. The entrance notes how much it has relayed whenever it gives the client a byte, which costs a lock.
If it writes after the cut, no agent can know, and unverified says just that.
For an unanswered write, the entrance sees the same whether the server has read it or not, and the restarted exit has lost its socket. `TestRestartedExitNeverRepeatsBytes` demands `failed` for the one, so the other fails too.

**QJ1.** That fix first asked for no end of the server's. An independent tester showed that a download which was cut after 2.4 of 10 MB then ended unverified, since a prompt reader has always read all that it was given.
The entrance cannot tell a part from a whole answer without its end. `TestADownloadThatIsCutFailsItsCoflow` guards that.

**Closed** by [the rule that only the job's word completes connections](../../decisions/only-the-jobs-word.md). It has the proof that nobody can know more than `failed` says.
