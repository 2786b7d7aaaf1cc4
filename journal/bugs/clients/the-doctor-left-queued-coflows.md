# OE8: The doctor left its coflows in a busy tenant's queue

2027-01-09

**Found by** an independent tester.

**How it showed.** At a tenant's limit, `doctor` failed with a bare time-out. Its coflow was admitted later, and kept the next job out. It also failed on a sound host that was drained.

**Cause.** It cancelled only coflows that had been admitted. Its check in place did not ask whether its own host drains.

**Fix.** Both checks share one function, which cancels whatever it has registered. They are skipped, with the reason, after 5 s with no room, or on a drained host.

**Test.** `TestTheDoctorSkipsATestThatCannotBeAdmittedAndLeavesNoCoflow`.
