# Two races for a stage's ticket threw (K13)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** In a tight loop, `Stage.ticket` and `Stage.refuse` threw. The first would end the executor, and the second leave fetches unanswered for ever.

**Cause.** Each looked twice at the question for a ticket, which could fail between the looks.

**Fix.** They look at its result only once it is done. A question that meets an unexpected exception now fails too, and does not stay open.

**Cost.** None.

**Tests.** The plugin's `StageRaceTest`.
