# What the control plane costs

2027-01-10

Status: current

On the bed `flows`, with 40 hosts, the coordinators took 10.6 core-seconds and 269,000 context switches, a fifth of the run's. On `peak4` they made nearly half of all switches. The planner was a tenth of their time, and the rest was waking up.

## Wake-ups

| cause | change |
| --- | --- |
| Each ordinary system call wakes Go's monitor thread, which then polls every 20 µs. It made over half of the switches. | The members' and the callers' sockets use `sock.Direct`. Timers have 1 ms of slack in a cluster of any size, for the syncs that remain. |
| The reader of reports blocked in `epoll_wait`, which keeps that monitor awake for 10 ms. | It waits in the runtime's poller, on a second epoll that rings once. Without that, a large cluster's every report would wake a thread. |
| The leader planned every 2 ms. | `Planner.Due` says when a plan has work. Up to 500 hosts, the thread that has read a report plans at once, so its answer waits for no timer. |

Together these took the coordinators to 108,000 switches and 8.5 core-seconds, in runs where the agents took 57 and 63. A build with cgo, in which the slack does nothing, made 143,000 to 151,000 switches against 108,000 and 118,000. We did not run the others one by one.

What is left is spread thinly: Raft's messages and syncs are two fifths, and Go's scheduler a sixth.

## The leader's packets

We had expected 32,000 packets a second each way for 1,000 hosts. That was 250 hosts' figure times four, and wrong: the leader asked for no pace at all up to 500 hosts, and for 300 ms at 1,000. So a cluster of 500 was the worst.
These are packets a second in both directions together, from captures of the leader's ports:

| | reports, leases and their ACKs | calls | Raft |
| --- | --- | --- | --- |
| `flows`, 40 real agents, while shuffles arrive | 1,755 | 617 | 790 |
| `bench control`, 500 synthetic agents, on busy cores that made the leader back off | 14,874 | 2,172 | 2,756 |
| 1,000 synthetic agents | 9,991 | 4,354 | 3,854 |

TCP's ACKs are about half of the first column. Linux holds one for only 40 ms, so a report costs two packets, and three if a lease answers it. A lease that goes unasked costs two more.

The simulator matches the bed's counts, so we tried each rule there, in place, on two seeds. Counts are for a host and a second. Pairs are for `peak` on 40 slow hosts, and `crowded` on 16.

| by itself | reports | leases | mean CCT, ms | |
| --- | --- | --- | --- | --- |
| before | 11.7; 48.8 | 6.8; 27.5 | 510; 527 | |
| an old coflow's change waits for a part of its age | 10.5; 39.3 | 6.8; 27.0 | 512; 528 | in larger clusters, or behind |
| news of a young coflow goes only as an answer | 11.7; | 5.7; | 508; | likewise |
| no report for a young coflow | ; 31.2 | ; 22.4 | ; 544 | |
| no lease for a young coflow | ; 49.3 | ; 11.5 | ; 547 | |
| no report that a coflow's last connection has ended | 11.4; | 7.6; | 512; | small shuffles 6% slower |
| the first, and all news only as answers | 10.5; 39.6 | 4.4; 17.1 | 520; 536 | only for an agent that is behind |
| that, at the pace of an agent that is far behind | 6.2; 11.3 | 3.3; 10.3 | 520; 584 | likewise |

**`crowded` pays for every report that it loses,** and slow ports pay next to nothing. So a cluster of under 60 hosts whose agents keep up decides exactly as before, and its leader has no need of less. The rules are these:

- The gap between a host's reports of changes is a third of a millisecond for each host of the cluster, from the first on. All together then make at most 3,000 a second, besides heartbeats.
- Once that gap passes 20 ms, a change of a coflow that is older than a heartbeat waits for half its age, unless it crosses a declared uplink. From 25 ms on, news of a young coflow goes only in answers.
- An agent leaves eight times as long between such reports as its reports are overdue on average. From 5 ms on it says that it is behind. It then gets news of the order only in answers, and leaves it to a seal to ask whether its connections have ended.
- The leader holds each ACK for up to 20 ms, for a lease to carry. Before, it guessed from the age of the last lease.
- An agent's TCP keep-alive no longer races its own.

Heartbeats, renewals and urgent reports are as they were, so the bounds on leases, failovers and counts are too.

| single runs on shared cores | before | after |
| --- | --- | --- |
| `flows`, while shuffles arrive: reports; leases, a second | 624; 426 | 445; 278 |
| its whole run: packets of the coordinators; their core-seconds | 51,300; 9.5 | 41,200; 9.2 |
| 500 synthetic agents: reports, leases and ACKs; all of the leader's packets | 14,874; 19,802 | 10,522; 16,260 |
| 1,000 | 9,991; 18,199 | 9,049; 17,439 |

**The aim was half, and it is missed.** The first form, with every rule for every cluster, did halve the bed's reports, leases and ACKs, from 1,755 packets a second to 874. The wrong guesses below say what it cost.

### Wrong guesses

- That one late report shows an agent to be behind. With the longest recent delay for the mean, and all news only as answers, one run of `crowded` on 16 real hosts had a mean of 615 ms against 523.
- That old coflows' reports never matter. On a declared uplink a tenant that was due 0.75 got 0.70 and not 0.72, and a medium coflow's slowdown rose from 1.41 to 1.52. Two tests of the simulator caught that.
- That the rules which look free are worth having in a small cluster. They save it nothing that it lacks, and draw each seeded test anew. With them, seed 3585053 showed the open bug RY2 again, with a tenant 1.34 s short. That is not mended.

### A collapse that is not the control plane's

With an earlier form of these rules, `TestPromisesHoldUnderAFloodAtASlowHost` broke `tenant_share` from 470 s on, as it [once did before](weights-that-divide.md). No lease expired, and the simulator charges the slow host for no report.
At 450 s its flood had ebbed so far that some round trips took 5 to 7 ms. It then raised its peers from Faulty to Suspect, while they still graded it Faulty. Its Acks fell from about 300 in 5 s to 4, and one peer's bytes from 3,300 KB to 600.
So the two ends' grades disagreed, and the receiver's side of the slice stopped. We did not find out why, and did not mend it. The rules that we kept do not touch that test's four hosts. It passes, but remains one run of a chaotic case.

## The ledger

Each statement repeated all of its account's totals, of which there are up to 16. The leader now leaves out those that have not risen. With names of 11 letters a statement takes 376 bytes for 15 totals, 145 for five and 52 for one.
A host whose five applications all move gains nothing. Its 145 KB/s at 2,000 hosts are about a sixteenth of that cluster's log, so we did not pack the names.

## The seal's commit

An engine's small shuffle waits for no plan and no report, but for one commit of its seal. On a fast disk that is two syncs in a row, [the frame's and the mark's](../bugs/log/damage-after-a-power-cut-passed-for-a-torn-write.md).
[Without the second](what-the-control-plane-costs-one-sync.patch) on members that have peers, a committed registration's median was 2.34, 2.19 and 2.19 ms, against 2.66, 2.99 and 2.36, in turn on busy cores.
The guard would make up for a damaged end on a minority, as it does on slow disks. But damage on a majority after one power cut would go unnoticed, and no sync is traded for speed. It is not in.

## What stands in the way

At 1,000 hosts heartbeats and renewals alone are 8,000 packets a second, and the documents fix both. Only datagrams, or followers that relay for most hosts, would halve that. Calls take 6.5 packets for a coflow.
A third of Raft's packets are bare ACKs, since each of its connections carries messages one way.
