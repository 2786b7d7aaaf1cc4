# A bill outlives its agent

2027-01-10

Status: current

## The problem

After [a count has settled](a-count-settles.md), a receiver bills what it has received since a leader last said that the count takes its bytes. Only the agent's memory had that number.
So a retry reached no bill if its receiver's agent restarted before it had heard a leader (LT1). A check from outside saw it once in 2,010 coflows, with an exact count of 3,862 of 7,717 bytes.

Saving the number is easy. The trouble is a disk that is old, by a moment or by a day. Its agent may have heard "counted" or "bill" since, and the next agent would then bill the bytes again.

## Options

| option | verdict |
| --- | --- |
| Save each answer before the next report. | Not built. It puts a sync on every coflow's path, and a rewound disk still bills twice. |
| The record of a settled count keeps its retries, and any other retry reopens it. | Not built. It does nothing once the record is gone, nor for a late connection. |
| Compare the time of the bytes with the time of the settling. | Not built. Those are two machines' clocks. |
| Bill every retry of a coflow that is known to have ended. | Not built. The sender's watermarks would count it too while the count is open. |
| **Save the bytes under the name of the next batch of bills, and let the log say whether that name is spent.** | Chosen. The log already keeps each host's last name, so its format stays. |

## The rule

The saved bytes belong to a batch that has not been sent. **The log has that batch before an answer takes effect.**

- The answer is "bill". The bytes go into that very batch, whichever agent hears it, and the log takes a name once.
- The answer is "counted", or the coflow is still active. The batch is sent even if it is empty. The host repeats the coflow's row until the log has it, so the count cannot settle sooner.
- An agent that finds a saved batch in the log, or a later one, drops it with its bytes. Each agent sends a first batch, so that this also holds after one that had an empty disk.

An empty batch costs a log entry, so only bytes that are at risk are saved: those of a retry, of a flow that began after the end, and any while the host has no lease or its agent stops.
A coflow that a leader has found active is left out, since its count waits for this host. So a calm run saves nothing, and sends one batch for each start of an agent.
The bytes are appended with the watermarks, before their reader gets them.

**The flag** no longer rests on the receiver alone. The sender of a late flow also asks, and flags the count if the leader counts it no more.

**A count waits for the first batch of each agent that is younger than its coflow.** The rule first lacked this, and four faults then billed 400 bytes for 200. A receiver lost its disk, and the count settled on the sender's word.
Leader and agent both died before the log had that agent's first batch, and the lost disk came back. Now a report says whether its agent still owes that batch, which is one new field.
Such a count could not have been exact anyway, so only its settling comes later, by a commit, a lease and a report. Holding up all counts would have delayed exact ones at each start of an agent.

Before an agent's first lease its reports do not say that it owes a batch. That is safe, since a new agent's reports count towards no settling until one of them names a lease, and every lease says which batches the log has.

## Tests

`TestTheLedgerHasEachDeliveredByteOnceWhateverFails` has lost its excuse, and kills its agents without a last save.
`TestAnOldDiskBillsNothingTwice` brings a disk back at ten moments after the answer, and fails without the first batch. `TestACountThatTakesSavedBytesSettlesOnlyOnceTheLogShowsThatDiskToBeOld` fails without the repeated row.
`TestALostDiskThatComesBackBillsNothingTwice` plays the four faults.

## What is left

- A receiver that loses its disk and its memory bills nothing. The sender flags the count. If both lose them, [nobody can know](counts-that-nobody-can-know.md).
- A first attempt may begin after the settling on a leased host that has never heard of the coflow. If that agent is killed before its next report, the next one cannot tell those bytes from counted ones. The sender flags the count if it knows of the end.
