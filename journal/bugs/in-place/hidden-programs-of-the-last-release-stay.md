# Hidden programs of 0.3.0 stay after the upgrade (GC6)

2027-01-09

**Found by** an independent tester of W3's fix.

**How it showed.** The BPF file system was mounted again under an agent of 0.3.0, which was then upgraded. New connections got 3 Mbps of 100, and `doctor` exited 0.

**Cause.** Those programs take no notice of a successor, and nothing looks for them.

**Open;** no fix was built. Telling them from another tool's programs takes `CAP_SYS_ADMIN`, as does detaching them.

**Test.** `TestHiddenProgramsThatTakeNoNoticeHoldNothingBack` is expected to fail. Its programs only stand in for those of 0.3.0. That test has since been removed, and no other shows the bug.
