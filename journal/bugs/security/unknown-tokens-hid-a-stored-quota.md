# GA7: Unknown tokens hid a stored quota

2027-01-09

**Found by.** An independent tester, on real processes.

**How it showed.** After a restart in an outage, 128 made-up tokens kept a tenant from the quota that the last agent had left.

**Cause.** Its token counted among those that no leader had answered for.

**Fix.** A token for which a quota is stored is exempt from that bound.

**Test.** `TestUnknownTokensDoNotHideAStoredQuota` in `homes`.
