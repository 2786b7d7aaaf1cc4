# Counts that stay short or late (N30, N32, T346, U9, N110, N111)

2027-01-09

**Found by.** Independent testers and the outside audit. All six are still open. Each such count says that it is a lower bound, and no byte is lost. A second reader found that the arguments below cover only outages and hung disks. With a leader in contact, all could be mended at a cost.

| ID | how it shows | can it be mended? | its marked test |
| --- | --- | --- | --- |
| N30 | Both hosts of a flow lose disk and memory, and its reader is gone. | Not while no leader hears them: `progress` demands that bytes move then, and nothing is left to tell that they did. With a leader, each delivery could wait for a commit. That would save at most half a second of a count. | `TestACountSurvivesTheLossOfAllItsRecords` |
| N32 | Both lose power before a sync. | Not while their disks hang, for the same reason. On sound disks [a sync before each delivery](../../decisions/a-count-rises-after-the-end.md#what-we-did-not-build) would do, and save about 50 ms of a count. It was not built again. | `TestACountSurvivesAPowerCutBeforeItsSync` |
| T346 | Both hosts of a connection in place crash. | [Not while the kernel delivers](two-reboots-lost-the-last-bytes-in-place.md) without its agent. | `TestACountSurvivesTheCrashOfBothHosts` |
| U9 | A sender in place crashes [before it has named its last bytes](../in-place/a-receiver-did-not-count-its-senders-last-bytes.md). | Perhaps, if no write passed on a standing grant before its name. Not tried. | none |
| N110 | The only host that knows of an aborted attempt is away for 10 s after the end. | The count [cannot be whole at the end](a-final-count-did-not-wait-for-its-only-witness.md). It could rise later, if the log kept ended coflows' marks. Not tried. | `TestAFinalCountHasWhatOnlyALongAbsentHostKnows` |
| N111 | A tenant's coflows widen beyond 400,000 pairs after their admission. | Only by [failing flows of admitted coflows](../../decisions/counts-stay-current-at-scale.md#many-wide-coflows-n111), or with a faster leader. Not tried. | `TestATenantBeyondItsBoundHasCurrentCounts` |

An earlier test of N30 raced a report against the crash, and sometimes passed. The present one runs no leader until the records are gone.
