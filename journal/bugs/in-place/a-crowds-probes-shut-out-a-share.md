# A crowd's probes shut out the share of a host that is short of processor time

2027-01-09

**Found by** CI, on cores of which 10 to 20% were stolen: `TestAWideShareIsPaidBesideACrowdWithJumboFrames` failed.

**How it showed.** For seconds at a time the heavy tenant got under half of its share, while the port was full of another tenant's probes.

**Cause.** A trace of each review showed the flow waiting to ask, just while its receiver was graded `Faulty`. Such a flow's overdue bytes shared one window with the large probes.
Their credit comes unasked, so the sender held 17 to 68 KB of it, against a window of 4.5 KB.

**Fix.** Large probes have a class of their own, behind that one.

| kilobytes in 8 s, of 2,772 needed; eight runs, four at a time on three cores (emulated) | |
| --- | --- |
| before | 1,188 to 2,396 |
| after | 2,976 to 3,115 |

**Test.** `TestLargeProbesTakeNoWindowFromTheSliceOfAFaultyPeer`, and the one above, unchanged.
