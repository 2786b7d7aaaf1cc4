# Orders passed a host's bound on coflows (T117)

2027-01-05

**Found by.** Someone who read the code; the record does not say who.

**How it showed.** By reading: a pool's orders brought coflows to a host beyond its bound.

**Cause.** The coflow was listed before the bound was checked.

**Fix.** It is checked first.

**Cost.** None.

**Tests.** `host`: `TestAnOrderKeepsToTheBoundOnCoflows`.
