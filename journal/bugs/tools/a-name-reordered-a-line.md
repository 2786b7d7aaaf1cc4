# ZG12: A name reordered a terminal's line

2027-01-10

**Found by.** A tester of the guards between tenants, in every run.

**How it showed.** A coflow's name had U+202E and U+2028, and `list` printed both as they were.

**Cause.** Names were checked only for control characters.

**Fix.** A new name may have no character that breaks or reorders a line. The check is outside the log's commands, so stored names replay as they were.

**Test.** `TestANumberNeverStandsForAnotherTenantsCoflow`.
