# A read-only ledger passed for current (K50)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** An agent to which `/dev/shm` was read-only was killed with a connection that only it knew of. The next could write there again, and that coflow completed.

**Cause.** The first could neither write the ledger nor mark it as incomplete, and yet named it as its own in the data directory.

**Fix.** A tmpfs that is read-only is no place for a ledger. The agent takes the next place, or else its disk. With an old or empty disk as well, this is still the limit T105.

**Cost.** None.

**Tests.** `TestALedgersPlaceIsToldFromOtherMounts` in `agent`.
