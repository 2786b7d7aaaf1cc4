# Two messages from one tenant broke a link that all share (S1, X1)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** A tenant opened a flow at offset 2^60-1 and wrote two bytes. Every tenant's flows between the two hosts then stood still, and failed after a minute.

**Cause.** An agent took any offset below 2^60 from a client, and its peer refused any frame at or above that. The peer broke the link, and the same `Open` broke each new one.

**Fix.** A client may start a writer or a reader no further than 2^59, and a writer's number is checked too. Besides that, an agent holds each message to its peer's own test, `Message.InRange`, before it sends it. One that fails the test aborts its flow, and the link stays.

**Cost.** None.

**Tests.** `TestOneTenantsOffsetDoesNotStopAnothersFlows` in `test/streams`, `TestOneFlowAtAHugeOffsetStopsNobodyElse` in `test/hostile`, and `TestNoNumberFromAClientBreaksALink` in `internal/agent`.
