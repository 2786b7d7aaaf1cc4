# Which retries need a leader

2027-01-09

Status: superseded by [a seal names its attempts](a-seal-names-its-attempts.md), which rests on the proof below

## The problem

[Committing every retry first](committed-before-it-starts.md) closed C113, but then no retry moved in an outage (C160), and a held one blocked `Accept` (VB5, VB12). We want three things:

1. A retry moves while its two agents and their path work, whatever the coordinators do.
2. No coflow completes during a retry that had begun before its seal.
3. A sealed coflow of streams whose flows have arrived completes, although some other host is dead.

## No rule gives all three

Attempt 0 of a coflow's only flow has been delivered. Hosts X and Y have never seen the coflow. Take two runs.

- In the first, X and Y die. Much later, the job seals. By 3 the coflow completes, after some time T.
- In the second, X and Y are instead cut off from every node but each other. Just before the seal, the job begins attempt 1 from X to Y, which takes longer than T. By 1 it moves.

Every other node sees the same in both runs. So the coflow completes during the retry, against 2. A lease that fences X and Y off does not help, since the retry may begin after it has run out.

The proof needs a retry whose agents cannot rule out that another attempt is delivered. It also needs a cut between agents. Where only the coordinators fail, other agents could stand in for them.

## Options

| option | result |
| --- | --- |
| Let retries begin at once, and have every verdict hear every host. | Not built. It gives up 3: among 2,000 hosts, one is nearly always dead. |
| The same, but a host may begin retries only for some time after its last lease. | Not built. Each host's death stops all completions for that time, and a longer outage still breaks 1. |
| Let a retry begin after a short wait. | Not built. It gives up 2, which is a wrong answer. |
| Record a retry with a majority of agents, which every verdict asks. | Not built. It would keep 1 while only coordinators fail. But it is a second replicated store, with its own disks and membership, on the path of every completion. |
| **Hold a retry only if another attempt may be delivered.** | Chosen. |

If all earlier attempts have failed, the coflow cannot complete without this one or a higher one, so the leader need not know of it. Either agent may know that:

- The receiver's has seen each earlier attempt fail there, with a writer and a reader, before its end had arrived or by its reader's own abort.
- The sender's has seen each meet its reader, and fail before its last byte and end were sent, or by its reader's abort. It says so in `Open`.

So a task that dies in mid-flow can be run again on any host in an outage. One end alone proves nothing, since it may be a duplicate (VC3).
A retry still waits for a leader if an earlier attempt was delivered or still runs, if attempts' numbers were skipped, or if both of its agents are new to the flow.

## Accept

| option | result |
| --- | --- |
| Open retries behind `Accept`, and yield those that have begun. | Built first. The coflow waited for a reader that no task had (VB4). |
| `Accept` waits, as `Receive` does. | Built next. It took 35 retries a second (VB5), and no flow behind a held one (VB12). |
| **`Accept` returns at once, and `Read` waits.** | Chosen. The coflow waits for such a retry from its first byte or its end. |

## The audits

Neither audit has an excuse for retries. [The tests that fail for it](../bugs/streams/no-retry-begins-in-an-outage.md) are marked. On real processes the built-in one counts a retry as backlogged from the call of `Receive`.
