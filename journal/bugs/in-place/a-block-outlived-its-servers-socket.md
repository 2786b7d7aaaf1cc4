# A block failed if it outlived its server's socket (RC1)

2027-01-09

**Found by** an independent tester.

**How it showed.** A job read a whole answer, worked on for 100 s and returned. It failed with "it was reset".

**Cause.** A block withholds its FIN until it ends. The server's kernel forgets a closed socket after `tcp_fin_timeout`, so a keep-alive drew a reset, and any reset before our FIN counted as a loss.

**A fix that we undid.** A reset from a server that had ended its stream, and acknowledged all of ours, was no loss. An independent tester broke that within the hour (QD1). A job that wrote again after the reset got `EPIPE`, which no agent sees.
The clients trusted the agent's good verdict, so the block completed with half its upload lost, in four kinds of job. Go's `Close` also still took the reset for a break (QD2). A false `complete` is worse than this failure.

**Fix.** Within a second of the server's FIN, a block turns that socket's keep-alives off. No read can wait any more, and a write has TCP's own time-out. The reset then follows our own FIN, as in plain TCP. No verdict has changed, so a late write still fails the block.

**What is left.** A program that claims its own connection, and has keep-alives, still gets that reset. Its coflow is unverified, as after any reset (T410).

**Tests.** `TestABlockOutlivesItsServersSocket` and `TestAGoBlockUploadsAfterAnEarlierServersSocketHasGone`. For QD1, `TestAWriteAfterItsServersSocketHasGoneFailsTheBlock` and `TestAWriteToAForgottenSocketFailsTheBlock`.
