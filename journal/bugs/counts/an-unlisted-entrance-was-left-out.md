# A seal left out an entrance that its job had not named (K61)

2027-01-09

**Found by.** A second reader of blocks and homes.

**How it showed.** A registration named h2. The job used its ticket on h0, whose agent was cut off, and left an upload unread. The coflow completed.

**Cause.** A ticket that named one entrance worked on every host with no commit. A host could also add itself after a seal that named only others.

**Fix.** The ticket lists its entrances, and any other host commits itself first. A seal that leaves a host out refuses it. See [the decision](../../decisions/committed-before-it-starts.md).

**Cost.** One commit for each unlisted host of a coflow, which opens no connection in an outage. Connectors of the previous release are such jobs.

**Test.** `TestASealOfFlowsAloneHidesNoConnectionOfAnUnlistedEntrance` and the three after it, in `internal/agent/tunnel`.
