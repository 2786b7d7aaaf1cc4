# The host's parts form a stack, and none points back

2027-01-08

Status: current

`host.Host` had about 340 methods in 45 files. Eleven embedded structs grouped its fields, but any method could change any of them.
So the only way to learn what a change to credit could affect was to read all 7,500 lines.

| option | verdict |
| --- | --- |
| more files, or more embedded structs | That was the old way. It hides nothing. |
| a type for each job, with a pointer to the host | Rejected: the same reach, spelt longer. |
| packages for sending and receiving | Not built. Both work on the record of a flow and on that of a coflow, which would have to export nearly all their fields, and then to the agent too. |
| parts that return events for the host to pass on | Not built. A frame touches the gate, the counts, the coflow's rank and the report's timer, and the order of those calls decides what the next frame gets. |
| **a stack of types in one package** | Each is given only parts that were made before it. `doc.go` lists them, and a test holds the structs to that list. |
| **a package for whatever needs neither record** | `lease`, `pace`, `paths`, `tally`, `outcome`, `meter` and `usage`, beside `acklog`, `counts`, `quota` and `burst`. |

In d466bfd7 `Host` has 31 methods. The largest parts are `Receiver` (39), `sendScheduler` (35), `Sender` (35), `Connections` (33) and `creditScheduler` (27).
Shells call the parts by name, as in `core.Sender.Open`. Embedding them would have saved editing the callers, and left `Host` with all its methods.

The schedulers came apart from the flows' lives without a change of logic: nothing that asks, grants or sends ever ends a flow. So they hold neither `Acks` nor `Connections`.
Three calls went upwards, and now take a function: ending an ended coflow's flows in a review, asking whether a retry's reader has come back, and restoring an earlier agent's aborts.

Within the package only convention keeps a part's fields private. The reporter, for one, reads the keepers inside `Acks` and `Counts`.

## The same behaviour

All simulated. The golden figures are unchanged. So is the JSON of six `sim` runs on 16 hosts, which cover both transports, random faults, `--chaos`, racks, `--dscp`, outside traffic and slow hosts,
and the output of `torture --seed 900 --count 5 --transports streams,in-place`, with its 364 faults.

## Speed

We had guessed that the division would cost nothing. It cost 4 to 5% of the processor time of `sim --threads 1`, on `workload peak --hosts 60 --length 10s`.
No one function showed that in a profile. Probably each step touches more cache lines, since the parts are separate allocations.

The profile did show two look-ups in maps for every message, of its peer and of its flow. A flow knows its peer, so one is now enough, and that pays for the division.

| real seconds of user time, before the division / after | | | | |
| --- | --- | --- | --- | --- |
| the division alone | 11.03 / 11.59 | 8.61 / 8.91 | 8.85 / 9.29 | 9.23 / 9.69 |
| with one look-up | 5.22 / 5.26 | 5.97 / 5.99 | 6.16 / 6.12 | 7.03 / 7.00 |
| the same in place, on 16 hosts for 4 s | 1.17 / 1.17 | 0.99 / 1.01 | 0.93 / 0.94 | 0.90 / 0.90 |

Runs in turn could not show any of this: on a shared machine the old build alone took 5.6 to 8.0 s. So each pair ran **at the same time on one core**, where both meet the same noise. Compare only within a pair.
`BenchmarkRestoreAMillionAcks` took 276 to 291 ms before, and 271 to 279 after.

## Why arrays of two remain

A review asked for a list of ports on each path, in place of `[2]`. We read each use in `sched` and `wire`, and none is a path.
Most are the two directions of one link, a host's or a rack's, indexed by `coflow.Side`. The rest are two urgencies, two generations or two logs.
A flow's gates are those of its two hosts, since no agent runs on a switch. What lies between them is in `paths.Peer`: the queue that the flow shares, and its slowest uplink. See [racks](racks.md).
The leader's planned rates know only hosts' ports. Adding uplinks there would change the schedule, and would need measurements of its own.

## States

A flow had four booleans for its backlog, of which three implied one another and the fourth repeated the first. They are now the enum `activity`.
The booleans that remain on flows and coflows vary independently, such as a ping and an ask that are both due.

## Words

The highest offset that is known of an attempt is now its *watermark*, and what stands for a token in a ticket is its *fingerprint*. Only consensus has *witnesses*.
Fields named `Marks` keep their names, since gob and JSON go by those in stored data, and pinned samples do for every format.
