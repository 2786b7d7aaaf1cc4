# One short nap cost a tenant its share (G25)

2027-01-05

**Found by.** An independent reader.

**How it showed.** An independent reader repeated [G8's case](naps-and-short-flows-cost-a-share.md) in the simulator, with a victim whose own reader paused for 20 ms in each second. It was 27 s of its share short.
Some naps of the neighbour also went unseen, which cost a steady victim up to 8 s.

**Cause.** One slow answer made a flow suspect for 3 s, and suspect flows dilute each other. So a reader that hardly napped was treated like one that hardly read. And readers were asked only at reviews and at the end of a turn.

**Fix.** The receiver adds a reader's naps up, and the flow is suspect for a tenth longer than their sum. A reader that is served by the slice, or has napped within 3 s, is asked whenever bytes come, at most every 2 ms.
A shorter memory was tried first, and only moved the loss from one victim to the other.

**Cost.** Such a reader gets up to 500 questions a second from its own agent, and never more than it gets frames. It had 10 to 20. Between hosts there is at most one message per flow and review.

**Test.** `TestTheShareOfAReaderThatNapsBesideAnother` in `internal/lab/sim`.
