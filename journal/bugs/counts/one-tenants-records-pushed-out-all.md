# ZG11: One tenant's records pushed out all others'

2027-01-10

**Found by** a tester of the guards between tenants.

**How it showed.** In a history of 16 MB, one tenant cancelled 10,000 coflows with long names. Another's 20 records were gone within a minute, and the gap blamed a change of leader.

**Cause.** A full store dropped its oldest file whole.

**Fix.** It now writes the oldest file of the heaviest tenants anew, without their records. That file says whose records of which time it lacks, and a search names those as a gap for those tenants alone. Small remains are merged, so files stay few.
A budget of bytes at the scribe was the other way. It would keep a busy tenant's old records and drop its new ones, even in a store with room.

**Test.** `TestOneTenantsRecordsDoNotPushOutAnothers`.

**Cost.** A full store reads a file, and writes the lighter tenants' part again, where it had only removed it. A thinned file is not copied, so a member with an empty disk names its time as a gap. A nearly full disk, and a file of release 0.4.0, still lose the oldest file whole.
