# `usage` left out coflows from before an upgrade (O4)

2027-01-09

**Found by.** An independent tester.

**How it showed.** A coflow that was registered under 0.2.0 moved 5 MB after the upgrade, and `usage` had 0.

**Cause.** Entries of protocol 11 must not be charged, since each member replays a different number of them. The ledger went by the coflow's age instead of the entry's, and so skipped later entries too.

**Fix.** From protocol 13 on, every rise of a count is charged. Entries of protocol 12 replay as they always have.
A cluster whose stored data is all older than protocol 12 goes to 13 with its first entry, since no node could roll back anyway. The stored setup cannot tell such a cluster from one that has run `70aa5d5f`, as both say 11, so the member looks at the entries' own protocols.

**Tests.** `TestAReleasesDisksOpenWhole` and `TestAReleasesBackupRestoresWhole` in `test/members`. They now also open what `70aa5d5f` wrote.
