# An old disk repeated an ID (C30)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** The only coordinator came back with an old disk, in the same life, and gave out an ID again. The agents still held that ID's acknowledgements, so a coflow that had opened no flow was complete.

**Cause.** IDs were counted on from the log, and no member can know that its log is all that there has been.

**Fix.** Each leader [begins its IDs at a reading of its clock](an-old-id-named-a-new-coflow.md).

**Cost.** IDs have 15 digits.

**Tests.** `TestAnOldDiskRepeatsNoID` in `test/members`.
