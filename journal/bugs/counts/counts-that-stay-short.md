# Counts that stay short or late (N30, N32, T346, U9, N110, N111)

2027-01-09

**Found by.** Independent testers and the outside audit. Each such count says that it is a lower bound, and no byte is lost.
A second reader found that our first arguments covered only outages and hung disks. Each has had a built attempt since, and [the latest are here](../../decisions/six-attempts-at-counts-and-numbers.md).

| ID | how it showed | what was built | what is left | its marked test |
| --- | --- | --- | --- | --- |
| N30 | Both hosts of a flow lose disk and memory, and its reader is gone. | Deliveries that wait for the leader. [That failed.](../../decisions/what-a-delivery-waits-for.md) | With a leader in contact, the last heartbeat of 0.2 to 0.4 s. Otherwise the outage. | `TestACountSurvivesTheLossOfAllItsRecords` |
| N32 | Both lose power before a sync. | [Deliveries wait for the sync of a sound disk.](../../decisions/what-a-delivery-waits-for.md#restored) | A slow disk loses 0.25 s and two syncs, and a hung one is as N30. | `TestACountSurvivesAPowerCutBeforeItsSync` |
| T346 | Both hosts of a connection in place crash. | Credit that waits for a sync. That failed. | What moved since the agents last looked and synced, which is up to about half a second while they run. | `TestACountSurvivesTheCrashOfBothHosts` |
| U9 | A sender in place crashes before it has named its last bytes. | [A download needs no name.](a-download-waited-for-its-name.md) | An upload's last round trip. | `TestAnUploadIsCountedAlthoughItsSenderNeverNamesIt` |
| N110 | The only host that knows of some bytes is away at the end. | [The count rises when it returns.](a-returning-hosts-bytes-were-ignored.md) | A change of leader in between. | `TestANewLeaderAddsWhatOnlyAReturningHostKnowsToAFinalCount` |
| N111 | A tenant's coflows widen beyond 400,000 pairs. | [The leader warns of the lag.](a-leader-vouched-for-counts-that-waited.md) | The counts are still late. | `TestATenantBeyondItsBoundHasCurrentCounts` |

Those times are from the code's periods, and not measured.

**Bytes that nobody can know.** Take two runs that are the same up to the last record that survives. In one, both hosts fail at that moment. In the other the reader first takes more bytes, which its writer has only then written.
All that survives is the same in both, so the count is. It may not exceed what was sent in the first, so it is short in the second. The second run can be ruled out only by holding bytes back until a record will survive.

- With no leader, and disks that hang or are lost, no such record can be made. `progress` demands that bytes move all the same. An agent on a third host could keep one, but a cluster need have none that runs.
- In place, the kernel moves bytes at the floor while no agent runs, and has no disk. To hold them back would freeze every connection of a host whose agent is down.
  While the agents run, they could make every grant themselves, after a sync. That only bounds the loss.

In every such run an agent has started after the coflow did, and so the count is never called exact.

An earlier test of N30 raced a report against the crash, and sometimes passed. The present one runs no leader until the records are gone.

**Since then** N110 is [mended](../../decisions/a-count-settles.md), N111's counts are [withheld after a failover](../../decisions/a-count-is-shown-only-when-it-is-known.md), and the other four have [proofs and tests of a true answer](../../decisions/counts-that-nobody-can-know.md).
