# Other hosts' faults hold up or fail coflows in an upgrade (AB6)

2027-01-09

**Found by.** The simulator, which then ran in protocol 12. We moved it to 13, and a second reader refused that as a replacement, since every upgrade runs 12.

**How it shows.** A sound coflow from before `upgrade finish` stays active beside a dead host, or ends unverified after another host's restart. Both break `complete_after_ack`.

**Cause.** It is the price of [AB5's fix](../../decisions/verdicts-in-an-unfinished-upgrade.md), which trades a false `complete` for it.

**Fix.** None. The simulator overstates it for connections: its leader does not note which tickets list their hosts, so all count as an older build's.

**Tests.** The cases "in an upgrade" in `internal/lab/sim`, of which three are expected to fail. Its other tests run only in protocol 13.

**Five failures, and three marks.** With protocol 12 forced on all short tests, the same number fail as a second reader saw. Three break `complete_after_ack`, and have the marks.
The other two break no promise, and miss limits on completion times: `TestMarksLetSmallCoflowsPassAnUplinksQueue` has a mean of 374 against at most 300, and `TestASmallerCoflowGoesFirstOnAFullUplink` in place has slowdowns of 9.5 and 1.3.
So completions can be slower in an unfinished upgrade, and no test is marked for that. The likely cause is that such a verdict asks every host, which we did not trace.
