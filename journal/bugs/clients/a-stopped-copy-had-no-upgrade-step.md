# A stopped copy had no upgrade step (QH3)

2027-01-09

**Found by.** An independent tester, who ran about 120 patterns of use against both releases.

**How it showed.** A Go program stops an `io.Copy` by a deadline, and then ends its stream or connection, as the documents of 0.3.0 allow. That now aborts it, with an error.

**Cause.** A copy that has failed may have been cut short, and the client cannot tell a deadline that was meant from one that was not. So it sends no clean end.

**Outcome.** The rule stays, since the other choice passes a short stream for a whole one. The changelog now has the step: let the source return `io.EOF`. There is no new test.
