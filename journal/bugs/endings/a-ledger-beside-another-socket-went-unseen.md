# A ledger beside another socket went unseen (R32)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** An agent ran from a copy of its directory, with its socket in another directory in memory. Back at its old place, it vouched for a ledger with a gap.

**Cause.** [The fix of T102](an-agent-trusted-the-ledger-at-its-old-place.md) looked for other ledgers only beside the present socket, in `/run/shufflefair` and in `/dev/shm`.

**Fix.** An agent whose ledger is beside its socket leaves a trace with its host's mark in `/dev/shm`, which another takes for a rival. Two agents that share none of these places, or run as different users, still do not see each other (T105).

**Cost.** Two links in `/dev/shm`.

**Tests.** In `agent`: `TestAnAgentThatReturnsToItsOldPlaceDoubtsTheLedgerThere` and `TestALedgersOwnTraceIsNoRival`.
