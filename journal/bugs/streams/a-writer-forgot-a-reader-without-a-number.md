# A writer forgot a reader that had no number (S23)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A reader died with its host, and the writer's agent restarted too. The writer waited for ever, if the reader had been a program that speaks the local protocol itself and names no number.

**Cause.** A writer [remembers its reader's number](a-flow-was-delivered-twice.md), and 0 means that it has met none.

**Fix.** The receiving agent gives all such readers one number that is not 0.

**Cost.** None.

**Tests.** `TestAWriterIsToldOfTheRebootThoughItsOwnAgentRestartsToo` in `test/e2e`.
