# The doctor passed a cluster of one that looked like three (D122, C134)

2027-01-06

**Found by.** D122: a tester of the operator's tools. C134: a tester of its fix.

**How it showed.** After a restore all three coordinators were started, but two were never added. `doctor --strict` found nothing, although one lost disk would have lost the cluster. The same went for a removed member that still ran.

**Cause.** It checked that each member is in the configuration, and not the reverse.

**Fix.** It fails while the configuration lists a coordinator that is not a member, as the runbook says. That comes before the warning of a member that the file lacks, which at first hid it (C134).

**Cost.** `doctor` fails between the editing of the file and `member add`.

**Test.** `TestDoctorFindsWhatIsWrong` in `test/e2e`.
