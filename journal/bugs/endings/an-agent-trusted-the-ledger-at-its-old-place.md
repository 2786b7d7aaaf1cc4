# An agent trusted the ledger at its old place (T102)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** An independent reader.

**How it showed.** An independent reader attacked [the ledger in memory](a-lost-disk-hid-a-lost-connection.md). An agent vouched for a ledger with a gap.

**Cause.** A ledger's path depends on the socket and on the credentials. An agent that ran from a copy of its directory, and then from the original again, found an old ledger that suited its old disk.

**Fix.** Each ledger bears its host's mark. An agent that finds another with that mark removes it, and doubts its own.

**Cost.** An agent whose socket or credentials have moved fails the older coflows that depend on it, once.

**Tests.** `agent`: `TestAnAgentThatReturnsToItsOldPlaceDoubtsTheLedgerThere`.
