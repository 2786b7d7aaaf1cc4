# A setgid directory lost the ledger (N51)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** An independent reader.

**How it showed.** An independent reader attacked [the ledger in memory](a-lost-disk-hid-a-lost-connection.md). Each restart of the agent lost its ledger.

**Cause.** The agent's directory inherited the setgid bit of the socket's directory, and the next agent did not take it for its own.

**Fix.** Only the permissions count.

**Cost.** None.

**Tests.** `agent`: `TestAPrivateDirectoryIsFoundAgain`.
