# ZO9: A slow host blocked every file

2027-01-10

**Found by.** A tester of the operator's tools, in 3 of 3 runs.

**How it showed.** A host of 10 Gbps joined a cluster in which a tenant had a minimum of 10 Gbps. `apply` then refused every file, even the cluster's own export.

**Cause.** It checked the whole state. `tenant set` and `settings` each had a different rule for skipping that check, and `tenant set` refused a minimum that was lowered but still too high.

**Fix.** All three call `CheckNewBounds`, which refuses a change only if some minimum fits less than before.

**Test.** `TestAFileIsRefusedOnlyForWhatItChanges`.
