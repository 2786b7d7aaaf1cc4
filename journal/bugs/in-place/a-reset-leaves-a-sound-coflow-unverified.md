# A reset leaves a sound coflow unverified (T410)

2027-01-09

**Found by.** The developer of [T322's fix](a-killed-writers-coflow-completed.md), which caused it.

**How it shows.** A program ends a claimed connection with a reset after a whole exchange, or sends urgent data. Its coflow is unverified with no fault. So is that of a program whose keep-alive [draws a reset](a-block-outlived-its-servers-socket.md) a minute after its peer has closed.

**Cause.** A program that gives up half way resets in the same way, and TCP counts an urgent byte as read even if it was skipped.

**Still open.** No fix was built, since the only other verdict was T322's false `complete`. A job that knows better seals with `received`.

**Test.** `TestAResetAfterAWholeExchangeCompletesItsCoflow` is expected to fail.
