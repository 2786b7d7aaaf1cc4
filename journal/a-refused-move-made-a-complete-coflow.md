# A move that was refused or never read made a complete coflow (T113, T116, T117)

2027-01-05

**How it showed.** A pool's owner sent `move` and wrote. The connection broke, and the coflow completed without those bytes.

**Cause.** A move has no answer, so its program may have written before the agent looks at it. But the coflow was told only of moves that the agent took up.
It was not told if the agent refused one, because it had lost all its records and no leader had answered it yet, or because the ticket had expired (T116). Nor if a line of over 16 kB came first, at which the agent stopped reading (T113).

**Fix.** A refused move is a loss of the coflow that it names, unless the ticket is forged or revoked, or the move came after the seal. A line that is too long still ends the pool, but the orders behind it are read first.

A pool's orders also brought coflows to a host beyond its bound, since the coflow was listed before the bound was checked (T117). That was found by reading.

**Cost.** None.

**Tests.** In `internal/agent/tunnel`: `TestAMoveThatIsRefusedMakesNoCompleteCoflow` and `TestAMoveCountsAfterALineThatIsTooLong`. In `host`: `TestAnOrderKeepsToTheBoundOnCoflows`.
