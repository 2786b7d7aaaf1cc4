# A move that was refused made a complete coflow (T116)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A pool's owner sent `move` and wrote. The connection broke, and the coflow completed without those bytes.

**Cause.** A move has no answer, so its program may have written before the agent looks at it. But the coflow was not told if the agent refused the move, because it had lost all its records and no leader had answered it yet, or because the ticket had expired.

**Fix.** A refused move is a loss of the coflow that it names, unless the ticket is forged or revoked, or the move came after the seal.

**Cost.** None.

**Tests.** `tunnel`: `TestAMoveThatIsRefusedMakesNoCompleteCoflow`.
