# The registry's lists of hosts were in no pool (X51)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** In making the list of bounds. A coflow can name every host three times: as stated hosts, as entrances and in its seal. At 2,000 hosts that is 24 kB on every member.
Within its limits one tenant could hold 350 MB that way, and 80 MB more in the entrances of ended coflows. Forty tenants could hold 9 GB.

**Fix.** A seal's hosts count in the pool of ranges. Registrations' hosts have a pool like it. A tenant's ended coflows keep at most two million entrances, beyond which the oldest coflows are forgotten.

**Cost.** A registration that names over 64 hosts can be refused, with a time to retry, once its tenant's unfinished coflows name three million.

**Tests.** `TestTheHostsOfOneTenantsCoflowsAreBounded` and `TestTheEntrancesOfOneTenantsEndedCoflowsAreBounded` in `internal/coordinator/registry`.
