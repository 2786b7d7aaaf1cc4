# Any user could take the ledger's directory (N50)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** An independent reader.

**How it showed.** An independent reader attacked [the ledger in memory](a-lost-disk-hid-a-lost-connection.md). Each restart of the agent lost its ledger.

**Cause.** Any user could take the name of the agent's directory in `/dev/shm`. Each restart then failed every tenant's coflows on that host.

**Fix.** The agent makes one with a random name, and finds it again by its owner.

**Cost.** None.

**Tests.** `agent`: `TestAPrivateDirectoryIsFoundAgain`.
