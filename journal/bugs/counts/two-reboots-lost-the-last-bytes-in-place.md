# Two reboots lost the count of the last bytes in place (T346)

2027-01-08

**Found by.** The outside audit of `6a4e5b4f`, seed 941, on busy cores (emulated).

**How it shows.** Both hosts of a connection in place rebooted at 84.09 s, and kept their disks. Its reader had taken 311,564,864 bytes.
Its count stayed at 310,765,128, which the reader had passed at 84.03 s. So it lacks the last 60 to 70 ms. The count said that it was a lower bound.

The leader lost nothing. The failover was over at 82.34 s, and the retry was counted to within 320 bytes.
The retry's own bytes hid the lack from the check, until a cut stopped them at 88.85 s. The audit is right: without a retry, the next failover breaks `service_rollback`.

**Cause.** A stream's reader gets bytes only after their watermark has been appended. In place the kernel delivers first, and the agents append afterwards, every 100 ms (`countsPeriod`).
After a kill the kernel's maps make up for that, but a reboot takes them. If it takes both hosts', nothing knows of those bytes.

An orderly reboot lost them too. A stopping agent saved the watermarks that it had, and did not look at the kernel's first.

**Fix, for orderly reboots.** It now looks first. Only what moves at the floor after both agents have stopped is lost.

**Two crashes cannot be mended.** Take two runs in which both agents die at the same moment. In one the programs die with them, and in the other a millisecond later. The disks and the log are the same in both,
and the sockets and maps are gone. A count that has all bytes of the second run has more than was sent in the first.

| option, none built or measured | why not |
| --- | --- |
| Read the sockets' own counters. | They end with the kernel, as the maps do. |
| Append every 10 ms, or after each step, as before `ef624035`. | It brings back the wake-ups that that commit saved, and only narrows the gap. The check forgives no byte: [an earlier run](../../measurements/auditing-the-new-endings.md) lacked 39 KB. A real crash also takes what is unsynced, which is up to 50 ms more (N32). |
| Save the credit or the written bytes ahead. | It counts bytes that were never sent. The floor also moves bytes with no agent. |
| Hold bytes back until they are on record. | That is a tunnel, which a job may choose. |

So this stays, as a limit of the design. The count is never called exact, since an agent has started after the coflow did. That rule was there already.
The audit's check is unchanged, and will report `service_rollback` as broken when a seed meets this case.

**Tests,** in `agent/inplace`. `TestAnOrderlyRebootOfBothHostsLosesNoByteOfACount` fails without the fix. `TestACountIsNeverExactAfterBothHostsHaveCrashed` guards the flag.

It has since been listed as an open bug, and [a built attempt](../../decisions/six-attempts-at-counts-and-numbers.md) has failed.
