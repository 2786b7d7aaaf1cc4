# One caller's word excused another's loss (T72)

2027-01-05

**Found by.** Someone who read the code; the record does not say who.

This was first seen by reading.

**How it showed.** Two hosts registered one name. The first caller sealed with `accept_broken`, and the coflow completed although an upload of the second was lost, who had said no such thing.

**Cause.** The word was the whole coflow's, and the first seal is the only one.

**Fix.** The registry notes which registered hosts the seal itself does not name. If one of those has a loss, the coflow waits. Its caller then seals with the same word, which takes its host off the list, or cancels.
If it does neither, the coflow is abandoned with that reason. Callers on one host still speak for each other, and a seal that names no hosts speaks for all.

**Cost.** A stored seal has one more list, and such a second seal is a write.

**Test.** `TestOneCallersWordExcusesNoLossOfAnotherWhoSharesItsName` in `internal/agent/tunnel`.
