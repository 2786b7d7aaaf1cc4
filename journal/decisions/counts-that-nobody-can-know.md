# Counts that nobody can know

2027-01-09

Status: current

N30, N32, T346, U9 and the rest of RG1 each lack bytes that were delivered. [Six attempts](six-attempts-at-counts-and-numbers.md) failed to keep them. This entry proves that no design can, and that our answer is true. [A second reader](../measurements/a-second-reading-of-endings-and-counts.md) has checked the proofs.

## No design can count them

An answer depends only on the state that survives, and no count may exceed the bytes sent. So take two runs with the same surviving state, in which A sends n bytes and B sends more. The count is at most n in both, and so is short in B.
To escape that, a design must make B impossible, by holding its further bytes back.

| ID | run B | run A | what holding back would break |
| --- | --- | --- | --- |
| N30 | No coordinator runs. A flow within one host moves more bytes. The host then loses its memory, its tasks and its disk. | The host fails so before the writer has written them. | `progress`, which no fault of the coordinators excuses |
| N32 | The same, but the disk survives, and has finished no sync since before those bytes. | Likewise. | `progress` |
| T346 | Both agents are dead. The kernels move more bytes at the floor, and then both crash. | They crash first. | `floor`: a connection in place must not freeze while its agent is down |
| U9 | A program writes more bytes under its claim. Its host crashes before any signal names them. | It releases the claim first and writes the same bytes, and that news is lost with the host. | A release would wait for the other agent without bound. With a bound, a built attempt counted 20,100 of 20,000. |
| RG1 | A host that is cut off runs a retry within itself after the count was called exact. | It runs none. | `progress`, for retries |

In the first three, the only nodes that saw the bytes have lost that state. A third agent could keep a copy, but a cluster need have none that runs. In U9 the receiver has the same packets in both runs.
RG1 differs: the host may return and tell. But until then the leader has the same state in both runs, so no count can be both exact soon after the end and final. **Exact therefore covers what each host had moved by its last report before the count settled.** That includes all bytes from before the coflow's end.

## The answer is true

**It is never more than was sent.** A count is a sum over disjoint attempts and connections of the highest watermark heard of each. A watermark rises only with bytes that an agent has sent or received, and lost state only removes watermarks.

**It never passes for exact.** An active coflow's count is always flagged. The flag clears only if every host has reported after the end, and the log has no start of an agent and no removal of a host since the coflow could have had a ticket.
In each of the first four runs an agent has died with its state. If its host stays silent, the first condition fails. If it is removed, or a new agent reports, the second does: a start that the log has yet to record counts as later than any.
In RG1 the host sets the flag again when it hears that the coflow is no longer counted.

**`service_rollback` holds in these runs, unless the records die with a leader that lagged.** Bytes that moved with no leader or no agent were not delivered by agents in contact with one. With a leader that vouches, the log has all but the last second.
If the leader lags, and it and both hosts lose the bytes, run A shows that no answer can have them. Once those hosts are back, the count is shown with its flag.

## Tests

| ID | test |
| --- | --- |
| N30 | `TestACountThatHasLostAllItsRecordsNeverPassesForExact` |
| N32 | `TestACountThatAPowerCutHasShortenedNeverPassesForExact` |
| T346 | `TestACountThatLacksBytesWhichNoAgentSawNeverPassesForExact` |
| U9 | `TestAnUploadThatItsSenderNeverNamesNeverPassesForExact` |
| RG1 | `TestARetryAfterTheCompletionIsCounted`, `TestARetryAfterACountHasSettledIsBilledOnce` |
