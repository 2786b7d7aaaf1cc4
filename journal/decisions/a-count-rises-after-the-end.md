# A count rises after the end, and says when it is exact

2027-01-08

Status: current

Since then, counts [settle under any leader](a-count-settles.md), [rise for longer than 10 s](../bugs/counts/a-returning-hosts-bytes-were-ignored.md), and [deliveries wait for a sync](what-a-delivery-waits-for.md).

## The problem

An ending used to make a coflow's count final. Each time a final count was found short, completion got another wait: 0.5 s for the attempts before a retry, 10 s for marks beyond their tenant's rate, and 10 s for all hosts after a lost disk.

The first of those doubled the headline, and nobody saw it. On 400 simulated hosts the small shuffles' p99 slowdown was about 6, while the documents said 2.8. One flow in 200 is retried, which touches 7% of small shuffles, and so decides their p99. The golden test has 20 hosts, and accepts whatever figures are committed with a change.

The waits did not even make the count right. N30, N32, N110, A111, C113 and C132 each showed a short count that passed for whole.

## Options

Simulated `peak` on 400 hosts, small p99 slowdown: `shufflefair workload peak --hosts 400 --seed N | shufflefair sim -`.

| | seed 1 | seed 2 | seed 3 | final counts |
| --- | --- | --- | --- | --- |
| the waits (e726fda) | 6.02* | | | sometimes short, in silence |
| keep the wait after a retry, and poll its hosts | 2.88* | | | the same, and a silent host still costs 0.5 s |
| only remove that wait | 2.77* | | | short more often |
| **no waits, and a count that rises later (c62af6db)** | **2.83** | **2.80** | **2.83** | exact, or said to be a lower bound |

\* From the study that found the regression, on patches to e726fda. Its run with no wait was cut at 32 s, and ours has other changes to probes. So 2.77 and 2.83 say nothing about the cost of the late count.

We took the last. It has one rule in place of three waits.

## The rule

A count is a **lower bound** from admission on. After the end the leader keeps the coflow's marks, and checkpoints carry each rise, so the log has no new command. A host that hears of the end tells what it had left, and keeps that until a lease shows that it was read. The count becomes **exact** when:

1. every host has made a report after a lease that left after the end, and after the last row about the coflow;
2. none of them says that the tenant has more to tell;
3. no host has said that bytes still moved when it stopped counting, as with a retry that outlives the completion (C113);
4. no agent has started, and no host been removed, since the coflow could have had a ticket (N30, N32).

After 10 s it stays a lower bound for good (N110). The ordinary renewals of leases serve for the first condition, so it costs no message.

It takes *every* host because a retry may run between two hosts that nothing names (A111). So one dead host leaves every count a lower bound until it is removed, and one restart leaves all coflows so that were active then. Their figures are nearly always right all the same.

An active coflow always shows a lower bound, since its count trails its flows. We considered flagging only those that trail by more than the promised second. An answer without the flag would then have two meanings.

## What each part gains

- **Removing the waits** gives all of the speed.
- **The late count** gains nothing in a calm run. In simulated `peak` on 100 hosts for 5 s, none of 336 counts rose after its end. All 335 that were looked up 2 s later were exact. So the wait had doubled the p99 for cases that this workload does not have: its retries stay on their hosts, which report the aborted attempt with the delivery. With faults it matters: in seed 420 of `torture --scale 250` one count rose after the end, from 14% short.
- **The time until a count is exact** was 0.26 to 0.95 s after the `complete` answer, and 0.60 s in the median. That is 100 coflows on three real coordinators and two real agents in one process, on one machine.
- **Condition 4.** The simulator's audit now checks every count that is shown as exact. Without this condition one of seeds 420 to 425 broke, by 32 bytes.
- **Conditions 1 and 2, and hosts that keep their last marks.** We expected the same six seeds to catch a timer of 1 s in place of condition 1, and hosts that drop their marks at the end. They caught neither, probably because those runs restart agents so often that few counts become exact. `TestACountRisesAfterTheEnd`, `TestACountIsNotExactWhileAHostHasMoreToTell` and `TestAHostTellsItsLastCountsAfterACancellation` have those stories.

Seeds 420 to 459 and 800010 to 800054 showed no false exact count, and a rollback of at most 0.48 s.

## What we did not build

**A sync before each delivery** would give N32 its bytes back, in place of a flag. We tried one after each append. A flow of 1,000 bytes between two real agents on one virtual machine's ext4, 500 times in each of three alternating runs:

| | median, ms | p99, ms |
| --- | --- | --- |
| sync in the background | 0.72; 0.69; 0.67 | 4.7; 1.3; 3.7 |
| sync before delivery | 1.58; 1.74; 1.98 | 6.6; 10.4; 12.5 |

The machine was shared, so these are rough. A millisecond is a third of the ideal time of 10 MB, and every flow would pay it for 50 ms of a count after a power cut. It would not help N30 either.

**A final count that outlives its leader.** The registry would have to keep every ended coflow's marks for some seconds, in snapshots too. Instead, the coflows that ended in a leader's last second stay lower bounds. `service_rollback` holds, since a rise is proposed within 50 ms.

## A ticket that is redeemed late (C135)

Its first answers showed 0 bytes, since no checkpoint can hold a coflow before its admission. The plan had been to hold back answers about it until a checkpoint. Now the registration itself takes the count into the log, which needs no state for each such coflow, and is the same in the simulator.

One wait for counts is left. A new leader redeems a ticket only once it has heard its hosts, for 1 s at most, just as it shows an inherited coflow only then. Its first answer would otherwise break `service_rollback`. A job that must redeem its ticket before it can seal completes that much later.

## The test that would have caught it

`TestSmallShufflesKeepTheirTailAtPeakOn400Hosts` plays 5 s of `peak`, in about 70 s of one core, against a fixed limit of 3.0. The whole workload takes 7 minutes. Copied into e726fda the test fails with 7.65. When it was added the figure was 2.73.
