# ZE5 and ZE10: A Spark stage outlived its cancel

2027-01-10

**Found by.** A tester of the clients and connectors.

**How it showed.** After `cancel`, three new coflows fetched the dead tasks' blocks again (ZE5). A stage whose last fetch had begun over five minutes earlier went on in a successor, and its job succeeded (ZE10).

**Cause.** Spark's retries start a new fetch, which never asked whether its task lived. And only the start of a fetch counted as a use of the coflow, so the driver sealed a slow stage's and stopped watching it.

**Fix.** A fetch for a task that has ended fails at once, with an error that Spark does not retry. Each block that arrives counts as a use. A stage that gets no whole block for five minutes still escapes.

**Test.** `fetchesNothingForATaskThatHasEnded`, and `aBlockThatArrivesIsAUse`.
