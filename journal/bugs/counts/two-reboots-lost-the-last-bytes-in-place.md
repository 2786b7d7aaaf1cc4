# Two reboots lost the count of the last bytes in place (T346, open)

2027-01-08

**Found by.** The outside audit of `6a4e5b4f`, seed 941, on busy cores (emulated).

**How it shows.** Both hosts of a connection in place rebooted at 84.09 s, and kept their disks. Its reader had taken 311,564,864 bytes.
Its count stayed at 310,765,128, which the reader had passed at 84.03 s. So it lacks the last 60 to 70 ms. The count said that it was a lower bound.

The leader lost nothing. The failover was over at 82.34 s, and the retry was counted to within 320 bytes.
The retry's own bytes hid the lack from the check, until a cut stopped them at 88.85 s. The audit is right: without a retry, the next failover breaks `service_rollback`.

**Cause.** A stream's reader gets bytes only after their watermark has been appended. In place the kernel delivers first, and the agents append afterwards, every 100 ms (`countsPeriod`).
After a kill the kernel's maps make up for that, but a reboot takes them. If it takes both hosts', nothing knows of those bytes.

**Options.** Neither was built or measured.

- Append a receiver's watermarks in place at least every 10 ms, or after each step, as before `ef624035`. That narrows the gap, at the cost of the wake-ups which that commit saved.
  It cannot close it, and the check forgives no byte: [an earlier run](../../measurements/auditing-the-new-endings.md) lacked 39 KB.
- Hold bytes back from the reader until they are on record. That closes it, but takes a tunnel. Saving the *credit* ahead would count bytes that were never sent.

We propose the first, and to list the rest beside N30 as a limit of the design.
