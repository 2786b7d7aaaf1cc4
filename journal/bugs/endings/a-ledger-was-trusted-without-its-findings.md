# A ledger was trusted without its findings (T100)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** An independent reader.

**How it showed.** An independent reader attacked [the ledger in memory](a-lost-disk-hid-a-lost-connection.md). An agent vouched for a ledger with a gap.

**Cause.** A cleaner of temporary files removed the survivor's findings, and left the ledger. The next agent took that to mean that no pool had been open.

**Fix.** A ledger without that file is incomplete.

**Cost.** None.

**Tests.** `agent`: `TestWhichLedgersAnAgentTrusts`.
