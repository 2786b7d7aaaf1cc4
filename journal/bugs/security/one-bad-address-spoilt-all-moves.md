# One bad address spoilt other hosts' moves (X28)

2027-01-05

**Found by.** Someone who read the code; the record does not say who.

**How it showed.** By reading: an agent that announced an address such as `a b:7403` kept the leader from saving the new addresses of the hosts that moved at the same time.

**Cause.** All moves go into one entry, and the registry checked addresses more strictly than the leader had when it collected them.

**Fix.** The leader collects only addresses that the registry would take.

**Cost.** None.

**Tests.** `TestOneBadAddressSpoilsNoOtherHostsMove` in `internal/coordinator`.
