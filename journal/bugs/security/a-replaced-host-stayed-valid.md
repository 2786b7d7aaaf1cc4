# A replaced host stayed valid (D35)

2027-01-06

**Found by.** A tester of the operator's tools.

**How it showed.** A host that was only cut off was replaced with `token invite --host`. When the cut healed, two agents reported as that host, and flows went to the old machine. A coflow could complete without that machine's upload.

**Cause.** The replacement kept the host's number, so the old certificate stayed good.

**Fix.** It gets a new number, and the old one is removed. It keeps the entry's mode and drain.

**Cost.** The same as [a namesake's](../endings/a-namesake-answered-for-a-dead-host.md), and flows that were open to the old number fail. While the old machine hears no coordinator it still takes connections, which is D70.

**Test.** `TestAHostThatHasLeftTheClusterTakesNoConnection` in `test/members`.
