# A crowd of calls

2027-01-04

Status: current

With `bench control --agents 10000 --coflows 15000`, registrations waited 13 s, although they never take the planner's lock.
With `--failover`, members lost one election after another. The suspects were admission, the benchmark's own jobs, the
transport, the collector and Raft's heartbeats. Figures are emulated, and single runs on a shared machine of 32 cores unless
said otherwise.

## The cause

A processor profile showed nothing wrong: the goroutine that applies the log used a fifth of a core. Dumps of goroutines said
more. Two seconds after there had been 20 proposals in progress there were 13,000, and two seconds
later 8,000 more calls stood at the registry's read lock. A trace of one second settled it: **the applier was blocked on
that lock for 0.67 s.**

Go's `RWMutex` is fair. Each time that a writer lets go, every waiting reader is let in, and the writer cannot return until
all of them have been given a processor and have left. The applier took the lock once for each entry. So the more calls
there were, the slower the log went, and the more calls there were. When a tenant had 1,024 in progress the rest were refused, and came
back 100 ms later as more readers. The leader finished 3,500 registrations a second of the 7,400 that were offered, and spent a
third of its time on calls.

The elections had another cause, which we removed without first proving it. Each waiting job was a goroutine on the leader.
When that died, the jobs repeated their calls at the followers, which forwarded them to the dead leader, then held them, and
then released them all at once. The runtime has no priorities, so a heartbeat had to take its turn among 70,000 goroutines, with a
quarter of a second to do it in.

## What changed

- **The log takes the lock once for a batch**, and decodes outside it. Now a backlog makes it cheaper.
- **A call is no goroutine.** A proposal is a place in a line, and a wait is an entry in a list, each with a function to call.
  The connection's reader starts a call, and its writer signs the ticket. Reads that need the leadership confirmed share one
  check. The handlers for curl and gRPC call the same methods, and wait for them.
- **The leader's own entries go first.** A flood of registrations cannot keep checkpoints or endings from the log.
- **Clients keep their calls at home during a failover.** They already watched every member, and now send nothing until one
  says that it leads. They go through a follower only if the leader is out of their reach. For other clients, a member
  holds 2,048 calls while it knows of no leader, and turns the rest away.
- **Watchers hear how an election ends**, and not of each step, unless it lasts 150 ms. The benchmark's jobs share 317
  connections and real ones share none, so this is a precaution: it cuts three answers to every job to one.

| 10,000 agents | before | after |
| --- | --- | --- |
| registrations finished, a second | 3,512 | 7,367, which is all |
| registration p50 / p99, ms | 1,827 / 10,844 | 6.7 / 168 |
| the leader's goroutines | 50,000 | 1,010 |
| the leader's cores; MB | 9.7; 2,567 | 6.4; 1,412 |

The second run ended with a failover, which took one election and 0.13 s from its start to a working leader. So did another, at a
load average of 70. Agents need no handshake then, since they keep a connection to every member. The mend made the planner's
trouble worse: the jam had been keeping half of the coflows from it.

What is left of the tail is the burst, with 17,000 coflows a second. There, entries waited 30 ms for a place in a round, which held 256, and
a fifth of the applier's time went into a map that counts each tenant's coflows on each host. A round now holds 512, and the counts are in pages.
And we had made the first mistake again. A seal that went on to wait took the read lock when it was applied, on the one goroutine that
hands out the log's answers, so each answer behind it waited for a batch: 10 to 15 ms in the burst. The wait now starts beside the seal,
and that step takes 2 to 5 ms. The largest part of a registration in the burst is now the 15 to 28 ms from the leader's answer to the job, in a load that is
short of cores. At a load average near 50, p99 was 143 ms before this change and 106 after.

## The benchmark measured itself again

With marks of time at twelve points in each registration, the slowest at 2,000 agents turned out to be held between the
leader's answer and the job, 57 ms on end, while the leader went on reading promptly. The process that plays 2,000 agents and all
their jobs collected its garbage once or twice in a window, for 80 to 450 ms each time. Real jobs share no heap. It now collects just
before the window, and has room not to do so again for half a minute.

Its jobs also seal and wait in one call now, as any Go job can. That is 1,300 fewer messages a second into the leader.

The same marks showed the three members taking their snapshots within 4 ms of each other, since their logs grow alike. A
majority with busy disks delays every commit, and a minority none, so each now draws its own interval.

## What did not help, or was not worth it

- **Holding commits back to share them.** A round of Raft costs the leader about half a millisecond of processor time, mostly in
  system calls and waking threads, and at 2,000 agents there are 1,500 a second. We tried a least gap between rounds, in two runs each:

  | gap | leader's cores | each follower's | registration p50, ms |
  | --- | --- | --- | --- |
  | none | 3.64; 3.35 | 0.70; 0.72 | 1.58; 1.34 |
  | 1 ms | 3.39; 3.17 | 0.52; 0.49 | 2.15; 2.04 |
  | 2 ms | 3.14; 3.04 | 0.37; 0.38 | 3.10; 2.98 |

  So 0.4 cores would cost a shuffle 1.6 ms twice, which is a whole unit of slowdown for 10 MB, and would not bring the leader to
  2 cores either. We kept the milliseconds.
- **A plain mutex** for the registry was not tried. It too hands itself over in turn once anyone has waited a millisecond.
