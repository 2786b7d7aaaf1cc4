# A ledger on another tmpfs passed for the same (K49)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** An agent ran once with a `/dev/shm` of its own, as in a container, and was killed with a connection that only it knew of. The next ran outside again, with the same data directory, and that coflow completed.

**Cause.** The data directory named the last ledger by its path and the machine's boot, which were the same for both.

**Fix.** It also names the ledger's file system. With an old or empty disk as well, this is still the limit T105.

**Cost.** A field in `agent.json`, which earlier builds skip.

**Tests.** In `agent`: `TestWhichLedgersAnAgentTrusts` and `TestALedgersPlaceIsToldFromOtherMounts`.
