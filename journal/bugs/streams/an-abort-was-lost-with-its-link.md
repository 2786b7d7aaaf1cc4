# An abort was lost with its link, and its reader waited for ever (S3)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** A writer gave up while the receiving agent restarted. Its reader, which had no byte yet, never got an error.

**Cause.** The abort was sent once. A reader that has not met its writer does not know whom to ask.

**Fix.** The sending agent keeps each tenant's last 4,096 aborts ([now more](a-wide-tasks-aborts-were-not-repeated.md)) of flows with no acknowledged byte, until their coflows end. It sends them again within a second of each lost link. The writer's client [repeats its abort](a-restart-forgot-that-a-flow-was-doomed.md) to a new agent.

**Cost.** Up to about 1 MB for each tenant. A dead host is dialled once a second while such an abort is kept for it.

**Tests.** `TestAReaderHearsThatItsWriterHasGivenUp` in `test/streams`, and `TestAnAbortIsRepeatedAfterEachLostLinkUntilItsCoflowEnds` in `internal/sched/host`.
