# Changing the Raft library

2027-01-05

Status: current

To get a fast commit, a fast failover and a guard out of hashicorp/raft, we forged a vote, planted a false entry, lowered a timeout by a nanosecond, and
replaced its leadership transfer and its read check. Any upgrade could have broken one of these, and its timers and goroutines kept it out of the simulator.
go.etcd.io/raft is a state machine with no clock, disk or network. `replica/consensus` now wraps it as a pure core, and `replica` is the shell. The condition
was that nothing gets slower.

## Where this library needed thought

**A leader never lowers its idea of what a follower has.** A wiped follower would reject entries for ever, and panic at the first heartbeat. We weighed
forcing an election, which punishes everyone for one disk, and resetting the follower by changes of members that are never logged, which is the kind of trick that we
were leaving. Instead the member copies a log *before* the library starts, as in Viewstamped Replication's recovery. The library then never meets a forgetful member,
and the guard's rules for voting while catching up are gone.

**It applies only what its own disk has.** A leader with a slow disk would then delay everyone, which an existing test forbids. The core tells it that entries are stored as
soon as they can be read back, and holds only votes and acknowledgements, the leader's own among them, for the disk.

**Its timeouts are random, from one to two periods, and not seeded.** Followers are never ticked. The core calls `ForgetLeader` and `Campaign` at its own times, in
turns by name. A leader that steps down says so, or a deaf one would cost two timeouts.

**A change of members takes effect when it is known to be committed,** not when it is appended. We had expected no difference, and three existing tests failed. Two
killed the leader just after `Add` had returned, when only it knew of the commit; `Add` now waits for one more entry. In the third, a member got its vote before it had ever
answered the leader, which counted it as silent and stepped down. For the same reason the guard asks both rosters while a change is in flight, and proposals wait for it.

**Each commit is broadcast, and each broadcast answered.** The core drops those messages. The next entry or heartbeat carries the news.

## Numbers

Real, three members on one quiet 32-core machine, three alternating runs. Failover is `go test -run - -bench Failover -benchtime 10x ./internal/ops/cli`: the
range of the three medians, and the worst of 30, in ms.

| the leader is | hashicorp | etcd |
| --- | --- | --- |
| killed | 295–304, 325 | 237–240, 253 |
| paused | 298–300, 325 | 250–252, 257 |
| cut off | 288–304, 327 | 252, 257 |
| not heard | 298–310, 320 | 250–252, 256 |
| deaf | 319–336, 364 | 257–259, 261 |
| back in the cluster after a kill | 50–55, 69 | 35–41, 49 |

Commits are `go test -run - -bench . ./internal/consensus/replica`, in one process without TLS: the ranges of the median and of the p99, in ms.

| | hashicorp | etcd |
| --- | --- | --- |
| 1 client, 100 B | 0.52–0.61, 1.2–1.5 | 0.51–0.56, 0.9–1.0 |
| 8 clients | 0.67–0.83, 1.6–1.9 | 0.80–0.89, 2.0–2.2 |
| 256 clients | 1.9–2.0, 6.8–7.5 | 1.7–1.9, 6.6–8.2 |
| 1 client, 100 KB | 0.89–1.05, 2.2–2.5 | 1.11–1.20, 2.5–4.5 |
| confirming a read, 1 client | 0.10–0.12, 0.5–0.6 | 0.10–0.13, 0.3–0.4 |
| 64 clients | 0.70–0.78, 4.9–7.5 | 0.26–0.30, 4.9–6.2 |

Two rows were worse. Entries then passed through gob's buffers, and now follow their envelope raw. Seven more alternating runs gave these medians of the median and
of the p99:

| | hashicorp | etcd |
| --- | --- | --- |
| 1 client, 100 B | 0.53, 1.3 | 0.60, 1.1 |
| 8 clients | 0.83, 2.0 | 0.96, 2.1 |
| 256 clients | 2.11, 7.3 | 1.89, 6.7 |
| 1 client, 100 KB | 1.07, 2.2 | 1.10, 2.4 |

The runs' ranges overlap in every row, and one of ours was disturbed (2.2 ms for 100 KB). So a commit takes about as long as before, but **with 8 clients it was 0.1 ms slower in both
sets**. On the busy machine that row came out faster. A profile showed no one cause, and a window of one or two messages in flight, in place of eight, was slower.

With 10,000 synthetic agents and a failover (`bench control`, real, one machine that was short of processors), every agent had a new lease after 1.1 to 1.3 s in three
runs, against 1.3, 3.8 and 4.1 s before. The machine was shorter still in the old library's runs, so we claim no gain. A follower took 1.3 to 1.4 cores in place of 1.0 to 1.2.

## In the simulator

Every run now has three Raft members with their guard, on modelled disks (`lab/raftsim`), and ends with an error if they commit different entries, share a
term or confirm a stale read. One registry serves them all. We first thought of making the commit time the disks' time, but writes queue, so a commit would take
up to twice as long and move every figure. A calm run spends it on the entry's way instead, and only `torture` spends it on the disks.

Simulated `peak` on 100 hosts took 27.3 s of CPU in place of 26.6, and six seeds of `torture` 28 to 31 s in place of 26 (busy machine, two runs each).

The change shifted the simulator's random draws, and the siege `far-thousands` then stalled for 1.001 s. The scheduler of that hour also failed 2 of 18 other
seeds without Raft, so we left the test alone, and waited for the new scheduler, which passes it.

## What is on disk

The log's frames, snapshots and the registry's commands are protobuf (`proto/shufflefair/store/v1`). That costs time: a coflow's three commands take 9.6 µs
in place of 5.5, and a checkpoint of 30,000 counts 4.2 ms in place of 2.8, to encode and decode, at the same size (real, busy machine, one run each).

We did not convert old data directories. The members' protocol has changed too, so there is no rolling upgrade to keep, and a converter would need
the old library's snapshot and membership formats for one use. They are refused untouched. Old *backups* are read, which gives a way across: we followed it
with the 0.1.0 binary, from a running cluster to three members of the new one.
