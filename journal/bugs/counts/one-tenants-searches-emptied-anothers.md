# ZG6, ZG10: One tenant's records and searches spoilt another's

2027-01-10

**Found by** a tester of the guards between tenants.

**How it showed.** A search of 20 records by `--app spark` took 1.2 s beside 760,000 of other tenants (ZG6). A dozen such searches left a quiet tenant's export empty (ZG10).

**Cause.** The index of a name's part has no tenant. And a search's 3 s for the disk began before its turn.

**Fix.** In each file a tenant's search takes the shorter of that index's stretch and its own, which it finds by counting both in steps. Indexes with the tenant would have added about a quarter to each file, and left old files slow. It skips a file that has none of its records. The 3 s begin with the turn.

**Tests.** `TestASearchByApplicationDoesNotReadOtherTenantsRecords` and `TestASearchThatWaitsForOtherTenantsStillReadsTheDisk`.

**Cost.** One or two short looks at an index for each key and file.
