# SD1: A reboot and a lost disk lost a segment

2027-01-10

**Found by** the author of the mends of wrong answers, on fresh seeds: `shufflefair torture --scale 250 --transports in-place --seed 7710002`.

**How it showed.** `service_rollback` broke. Six coflows were each shown with 1,448 bytes too few, which is one segment, an hour after the faults. An earlier commit had four such coflows.

**Cause,** as traced on that earlier commit. With no leader, a segment reaches host 2, which reboots 26 ms later, before it has saved the count. Its sender, host 1, counts it, and loses its disk 4 s later, still with no leader. So every record is gone.

[The guarantee](../../../docs/guarantees.md#service_rollback) names two lost disks and two crashes, but not one of each. Either the count fails to say that it is a lower bound, or the audit does not excuse this mix. We did not find out which. In the second case this is [N30](../../decisions/counts-that-nobody-can-know.md) again.

**Fix.** None yet.

**Test.** `TestACountOutlivesARebootAndALostDiskInAnOutage`, which is expected to fail. Any change to a core draws another run, so a pass alone would not show a mend.
