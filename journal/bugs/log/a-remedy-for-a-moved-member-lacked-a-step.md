# The runbook's remedy for a moved member lacked a step (C133)

2027-01-06

**Found by.** A tester of D102's fix.

**How it showed.** A member was moved with its disk, and another restarted before `member add`. Restarting the moved one with `--trust-disk`, as the runbook said, brought no leader. Nothing was lost.

**Cause.** The waiting member asks only at addresses that its log or its configuration has.

**Fix.** The runbook and the guide to recovery say to put the new address into the waiting members' configurations.

**Test.** `TestAMemberMovesWithItsDisk` takes those steps.
