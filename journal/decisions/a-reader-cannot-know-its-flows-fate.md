# A reader cannot know its flow's fate (T220)

2027-01-09

Status: current

## The claim

A reader may get `io.EOF` for a flow whose writer is told of a failure. No protocol avoids that and keeps all of these:

1. A writer is told of success only if its reader is never given an error. A task that gets one drops its bytes.
2. With no fault, both ends succeed.
3. Each end gets its result in finite time, also if the other host and the coordinators stay out of reach.

## The proof

Suppose that a protocol also had (4): a reader gets `io.EOF` only if its writer never gets an error. By 1, 3 and 4, both ends then get the same result in every run.

Take a run with no fault, up to the moment when both have succeeded. It has delivered n messages between machines. Let R(k) be the run in which the first k are delivered at the same times, and all others are lost. Both ends succeed in R(n).
R(k) and R(k-1) differ in one delivery, after which no message arrives anywhere. So only the machine that receives it can tell them apart. At least one end is on another machine, and gets the same result in both. So the other does too.
Both therefore succeed in R(0), where no byte has arrived. That breaks `exactly_once`.

An agent that dies with its disk loses messages in the same way.

## What could be given up

| | result |
| --- | --- |
| 1 | A task drops the output of a complete coflow. That was [S60](../bugs/streams/a-reader-failed-a-flow-that-was-acknowledged.md), and loses data. |
| 3 | Both ends wait for a committed outcome, with no time-out. No flow could end in an outage. |
| **4** | `io.EOF` is still true: the reader has every byte. The writer sends a flow again that had arrived. |

`Confirm` tells a reader what its agent knows. `TestOnlyConfirmTellsOfAFlowThatHasFailedAtTheNextAgent` demands that.
