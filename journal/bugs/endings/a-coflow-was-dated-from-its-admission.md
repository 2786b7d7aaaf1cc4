# A coflow was dated from its admission, though its ticket was older (T70)

2027-01-05

**Found by.** Someone who read the code; the record does not say who.

**How it showed.** Found by reading, with [T22](a-lost-disk-hid-a-lost-connection.md). A host that lost its record between a coflow's provisional ticket and its admission was taken to know all of that coflow's connections, so the coflow could complete without one.

**Cause.** The leader dated a coflow from its admission, though a provisional ticket works before that.

**Fix.** A leader uses a ledger's age only for coflows that it has itself given their first tickets. For all others it goes by IDs.

**Cost.** Part of T22's.

**Tests.** `TestThePlannerLearnsWhichTicketsAreOlderThanTheirAdmission` in `internal/coordinator/registry`.
