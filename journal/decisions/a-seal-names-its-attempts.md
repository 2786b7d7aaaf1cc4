# A seal names its attempts

2027-01-09

Status: current

## The problem

We had promised that a coflow waits for any retry that has begun. To keep that, a host held a retry until the log had it. So a retry stalled whenever its reader's host heard no leader (C160), and 64 of 150 fresh seeds of `torture` broke `progress`, one for 308 s.
A speculative reader on a dead host also kept a delivered coflow from completing (VC1).

[An earlier entry](which-retries-need-a-leader.md) proves that three things conflict: retries move, a dead bystander blocks nothing, and every retry is awaited. Its proof needs two runs that look alike to the leader. A seal that names the attempt tells them apart.

## The rule

No retry is held. A seal may name the least attempt that will do for a flow, and the coflow waits until that or a later one is delivered. Without a name, `complete` is still true: a receiver has acknowledged each flow.

The leader keeps each flow's highest delivered attempt, whether or not a seal has come, and saves it in the next checkpoint. Agents repeat their acknowledgements to each new leader, as they do for first attempts. The wait itself is in the seal, and so in the log.

## Options

| option | result |
| --- | --- |
| Hold the retries that might be needless. | The old rule. Of 150 seeds, 86 pass. |
| Drop the hold, and keep the promise in the audit. | A prototype. 144 pass, and the longest stall is 0.67 s. The other six complete during a retry of a delivered flow. |
| Wait for no unnamed retry at all. | A prototype, which passed 41 of 41 seeds. It would change what old programs see when nothing fails, so the leader still waits for the retries that it hears of. It promises nothing by that, and gives one up after 10 s of silence. That closes VC1. |
| Let a later seal raise the attempts. | Not built. The raise races with a completion that is on its way to the log, so the log would have to refuse endings. And a job that seals first could lose that race anyway. A seal stays fixed, and a repeat with other attempts is a conflict. |
| Have the client name the attempts that it has opened. | Not built. A driver does not open its tasks' streams, and a speculative attempt that loses would then fail its coflow. |
| **Name attempts in the seal.** | Chosen. See [the runs](../measurements/torture-under-the-jobs-word.md). |

## What it costs

A job that sends a delivered flow again must name that attempt, and so must seal after it knows of it. No call can refuse a job that forgets to, since an unnamed retry is also what a speculation looks like. Such a job still gets the wait unless its retry's host is unheard, or the seal overtakes that host's report.

A checkpoint from before protocol 13 has one record for a flow, in which a failed attempt looks like a delivered one, and later releases kept such records as they were. We first trusted one whose attempt was above any that a reader had asked for. But a writer alone can fail an attempt, so that could have satisfied a name. Records of deliveries now carry a mark, and a new leader takes the others from the agents again.

## What it leaves

S63 stays open. It concerns a retry that begins after the completion, which no seal can have named.

## The simulator's jobs

They used to seal before any retry, and to seal connections with no word. Now:

- Where readers can lose their output, half of the jobs of streams wait until each reader has finished or has been replaced, and name the replacements. Most of those have yet to begin. The other jobs seal before their data, and retry without names.
- Jobs of connections register an entrance. They open a connection again if a fault has refused or broken it, and seal with `received` once every reader has reported. Under harsh faults a third of them seal before their data, and so without the word. Half of those repeat the seal once they have it.

A refused connection used to be left out of its job, which then passed for complete.
