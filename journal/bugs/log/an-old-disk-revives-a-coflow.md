# An old disk revives an ended coflow (U6)

2027-01-09

**Found by.** An independent reader of the journal.

**How it shows.** A coflow has ended. The only member then returns with an older disk, or an operator starts an old disk with `--trust-disk`. The coflow is active again, and can complete.

**Cause.** The ending was only on disks that are gone.

**No fix is possible.** A machine that is rolled back whole is the same, bit for bit, as one that has been off since that moment, and which must serve. Agents do not help, since none need have heard of the coflow.
Neither does a client, which need not be the one that saw the ending. `--trust-disk` is the operator's word in just such a case. Both lose a majority's writes, which `registration_durable` does not cover. A second reader has accepted this.

**Test.** It is a limit in the manual, and `TestALoneMemberWithAnOldDiskGoesOnFromThatDisk` in `test/disks` has its behaviour.
