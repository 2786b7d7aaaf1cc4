# A namesake answered a seal for a dead host (D30)

2027-01-06

**Found by.** A tester of the operator's tools.

**How it showed.** A host was cut off, took an upload, and died. Its replacement joined under the same name. The job's seal named that host, or none, and the coflow completed with nothing delivered.

**Cause.** A seal goes by names. The namesake had a new number and had never been heard, so its empty ledger counted as covering every coflow.

**Fix.** The registry remembers each removed host while a coflow of its time is unfinished. A host that takes such a name counts as rebooted, and not as new.

**Cost.** Its join fails the older coflows of connections whose strict seals name it, or name none. Snapshots have a new list, of at most 16,384 hosts.

**Test.** `TestANamesakeAnswersNoSealForADeadHost` in `test/members`, and `TestARemovedHostIsRememberedWhileItsCoflowsAreUnfinished` in `internal/coordinator/registry`.
