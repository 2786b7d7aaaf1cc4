# What completes or fails a coflow

2027-01-05

Status: current, but for what silence does to a coflow of tunnels, which is superseded by [one rule for completion](one-rule-for-completion.md)

The leader used to read silence in two ways. After a minute a silent host had no tunnels, so its coflow completed. And after the same minute it had lost its flows, so its coflow failed.
Both were guesses. Each of these was reproduced on real processes (emulated, three hosts at 10 Mbps), and is now a test in `test/blackbox/evidence_test.go`:

| | before | now |
| --- | --- | --- |
| both hosts of a tunnel are cut from the coordinators for 75 s | complete, while it delivered | active, and complete after its last byte |
| both hosts of a stream are cut for 72 s | failed | complete |
| a reader dies after its last byte, and its retry is running when a sibling finishes | complete, in the middle of the retry | active until the retry ends |
| a flow ends unheard, its tasks exit, and both agents restart | never complete | complete |

The rule is now one: **a coflow completes on statements that hosts have made, and fails only when `abandon_after` passes without a sign of life.**

## Tunnels

A tunnel opens with a ticket and no coordinator. Two silent hosts that hold a ticket look the same whether they are dead or talking to each other, so somebody must say who could have taken part.

- **The ticket excludes hosts that were silent at the registration.** That needs no help from the job. But a host that is merely cut off could then open no tunnel, and a host that has just died would still be waited for.
- **One silent host is excused, since a tunnel has two ends.** It fails at the second dead host, and for a tunnel from a host to itself.
- **A refused connection proves that an agent is dead.** A firewall refuses too.
- **The registration's hosts.** They are a hint, and Spark does not know them yet when it registers.
- **The seal names the hosts of the entrances.** The job gave them the ticket, so it knows.

We took the last. An entrance outlasts both flows of each connection, so the targets need not be named. A host that was last heard with something open is waited for too, named or not.
The price falls on a seal that names no hosts: it waits for all, so one dead host now fails it after `abandon_after`, where it used to complete after a minute.

Programs that share only a name do not know each other's hosts. The first to finish sealed with its own, and the coflow completed while another, cut off, had a connection open.
So a registration now states the host of its caller, durably and before the ticket is given, and the registry adds those hosts to the seal. Waiting for all hosts whenever a name
is registered twice would have been simpler, but a mere retry would then let any dead host fail the coflow.

We found one more way to complete too early. A dead agent's late report made the leader forget its successor's open tunnels. Forgetting an open use now asks for that host's word again.

## Retries

The leader took two receivers of one ID for a mistake of the job. It now does so only within one attempt.

To wait for a retry, our first thought was a count of open retries in each report. But a count cannot say that attempt 2 on another host has made a dead host's attempt 1 irrelevant. So hosts report that an attempt has
begun, arrived or failed, beside their acknowledgements, and the leader keeps two rising numbers for each retried flow. They go into checkpoints, since a new leader may hear the last sibling before it hears of the retry.

A retry begins when its *reader* asks. A writer may be told of an error for a flow that arrived, and if its retry counted, a coflow would wait for a reader that never comes.

No leader can wait for a retry that the job has not yet thought of. We could have acknowledged a flow only when its reader is closed, but programs that read to the end and wait would then hang. Instead completion
ends no retry, and agents take new ones for as long as the coflow is retained. Those pass both gates and are demoted there, but the leader does not count them, and they take no place at admission.

## Failing

We weighed failing a coflow early when a live peer has lost the silent host too. That is evidence about a flow, and not about the job, which may be about to retry it elsewhere. Jobs that want to fail sooner can ask for a shorter idle time-out.
A leader also leaves out the time for which it did not run itself.

## Acknowledgements on disk

Writing each acknowledgement before the sender is told would put a disk on every flow's path. Writing them always, in the background, would have every agent sync four times a second for a copy that the leader's log makes anyway.
So an agent writes them when it stops, and four times a second while no leader answers. An old file is harmless, since an acknowledgement stays true.

## Two writers

A second writer of one attempt was known only by its size. We found that it could even add its bytes to those of a first writer that had died. Each writer now draws a number, which travels in `Open` and to the reader, so
the two clients can show it to agents that have restarted. A receiver also remembers the last 26,000 to 52,000 deliveries of ended coflows, for a writer that comes late for its answer.

`torture --harsh` then found a relative. A flow arrived, its sender's agent died before the answer, and the receiving agent restarted after its task had left. The writer resumed, and a listener was given the same attempt again.
The saved acknowledgements now include the writer, and the next agent answers from them.

## Counts that stay short

*Since mended with [bases and tails](bases-and-tails.md).*

[The guarantees](../measurements/guarantees-and-their-evidence.md#other-limits) show why no count can include all that a dead agent delivered. One case that could be mended remains, in which reported bytes hide unreported ones. [Saved counts](the-final-count.md#counts-that-no-leader-heard) bound it during an outage. We built none of these:

- **Counters in a mapped file, which the next agent reports.** A frame counts after the kernel has taken it, so a kill between the two leaves the same gap, only narrower.
- **The senders' counts.** They are a lower bound of what was sent only while the senders do not restart as well, and they double a checkpoint.
- **Receipts that say how much of the flow came after the agent's last report.** That is exact for a flow whose reader lives. It needs the number of each dead agent's last report in the checkpoint, and would be a third way of counting, for one interval of one host.
