# The audit took its own gaps for lost bytes

2027-01-09

**How it showed.** Above about 14 Gbps, `exactly_once` broke in 7 of 9 runs, although readers had verified every byte.

**Cause.** A reader's record has an event for each read. It was flushed once a second, and dropped what exceeded 8 MiB. The file said so, but the checks of offsets and sizes drew conclusions across the gap.
A gap that upset no check got only a note, so such a run could also pass as good.

**Fix.** The buffer is flushed at 1 MiB. No check concludes anything from what follows a gap, and any gap makes the run void for each promise that rests on those events.
The tail that a killed agent takes with it is no gap, or every run with such a fault would be void.

**Tests.** `TestAFastReadersEventsDoNotWaitForThePeriod` in `record`, and `TestWhatTheRecordCannotDecideIsVoid` in `audit`.
