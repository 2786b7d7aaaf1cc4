# Why the promises have the limits that they have

2027-01-08

Status: current

[The guarantees](../../docs/guarantees.md#known-limits) list these limits. This entry keeps the reasons and figures, as the manual of release 0.2.0 gave them. The ledger and the waits for counts have since gone: a count now says whether it is a lower bound.

### Hosts that are too slow

A host that cannot carry its configured capacity can break `progress` and `tenant_share` for its own flows, and its small shuffles are much slower. `shufflefair doctor` measures what a host can carry.

How slow is too slow depends on the load. In simulation at peak load, all promises held on hosts that could move 40% of their configured rate, with little to spare.
No scheduler can keep them on a host that cannot carry its slice together with one small message for each waiting coflow in every second.

A machine whose processors are heavily overloaded can also break `tenant_share`, for flows between hosts that have no fault. In emulated runs on such a machine, a tenant lost up to 10 s worth of its share. It can break `progress` too, when many agents on it reopen their links at once (A89).

### Network pauses

A low-priority coflow can wait 0.4 s for its turn. So a network pause of over 0.6 s can take it past the promised second. So can a round trip that suddenly grows to 300 ms.
Across four runs on 1,000 real hosts, a single coflow stalled for 1.1 s during such a pause.

### Hosts that freeze briefly

When a host freezes for less than 100 ms at a time, that may be a fault, which takes its flows out of the slice. Or it may be a busy machine, whose flows keep their shares. Both look the same to every agent, so a gate serves the shares of both readings.

At the floor with a slice of over 25%, no scheduler can do that. Take a port with a light tenant, whose peer is healthy, and a very heavy tenant, whose peer keeps freezing.
If that is a fault, the light tenant is owed the whole slice. If not, the heavy one is owed nearly all of it. Serving both takes twice the slice, and `floor` allows half of the port. The promises' tolerances are worth about one more percent.

A gate then takes the stops for a busy machine's. If they were a fault, a tenant with a slice of 40% can lose up to a quarter of its share.

If other hosts stop briefly too, as on overloaded cores, a gate serves only the readings in which all or none of them are faulty. With any slice, a tenant can then lose several seconds' worth of its share if just one of them was ([G63](../bugs/scheduling/brief-stops-among-noisy-hosts.md)).

### Readers that nap

A reader that comes for its bytes within 2 ms counts as reading. Longer naps take its flow out of the slice, but the gates know only their sum.
So a tenant can lose about 3 s worth of its share beside a far heavier one whose readers nap together for most of the time (G65).

### Byte counts after crashes

Both agents of a flow keep [a mark](../../docs/api.md#service-counts) of how far it has come, in a file that outlives a kill and has a copy in memory, and its reader keeps a receipt. Any one of the three restores the count.
So a count stays short only if all three are lost before a leader has heard: the reader is gone, and **both** hosts have lost their power, or their disks and their memory, or have died for good.
After lost disks and reboots it then lacks the flow's last 0.5 s, or all that moved while no leader answered. After a loss of power it lacks only what was not yet synced: about 50 ms, and on a slow disk up to 250 ms and two syncs. No data is lost, but `service_rollback` breaks.
[Crowded hosts](../../docs/api.md#service-counts) have told only a sum. That stays in the count, but later bytes do not add to it until they make up for the marks that both have lost.
A tunnel that has ended is also counted in its entrance's ledger, which outlives a disk but not a reboot. If both are lost and the seal accepts broken connections, nothing names the exit. Nor does anything name the sender of a stream whose receiver has lost both and cannot check the reader's receipt.
Such a coflow waits until every host has reported, but for 10 s at most. Its count lacks what only a host knew that was away for longer (N110).
If the last leader's log took no entries, the next one has the newer counts only from the hosts, and waits a second for them (C132). That is [superseded](a-new-leader-knows-or-waits.md).
If over 64 hosts fall silent at once, their crowded peers tell their marks only once the links break, and until then the silent hosts' last heartbeat is not counted.

No system can count those bytes afterwards, since nothing that is left differs from a run in which they were never sent, and a count may not exceed what was sent. It could only keep them from the reader until they are on record.
Agents sync in the background, and only a sync before each delivery would do against every loss of power. Against a lost machine, each delivery would have to wait for a third machine, though only while a leader is in contact.
The first is an open bug (N32). We will not do the second (N30), because flows would stop for as long as that machine stalls.

A disk counts as lost while it is full or failed. Disk and memory both do while an append to the disk is over 50 ms late, or while appends take over 2 ms on average, since deliveries then stop waiting for either.
The copy in memory is beside [the ledger](../../docs/tunnels.md). An agent does without it, and warns, while that file system has under about 16 MB free, or while it has over about 400,000 acknowledgements or 170,000 marks to keep. It ignores a copy from before a change of the authorities that it trusts.
Only the receiver waits for its disk. The sender appends as it sends, so one that is killed may lack its last frames.

An overloaded leader saves counts late. We have seen that with 10,000 hosts and a leader of eight cores. A tenant's rows keep to about two million a second, so its own counts are late if it has over 200 moving coflows on each of over 1,000 hosts (N111). A tenant's marks keep to about a million a second, so its own counts are late if more of its flows than that move towards agents that have restarted (N33).

### Completion after several crashes

Each agent writes a flow's success to disk before `Close` or `Confirm` reports it there, unless the disk fails or takes over a second ([since mended](../bugs/counts/a-success-was-told-before-its-sync.md)). Both agents tell the leader with their next reports, and a reader that lives on tells each new agent.
If the reader has exited, and both hosts reboot and lose their disks before a leader has saved the success, or their power before [their next syncs](limits-of-the-promises.md#byte-counts-after-crashes), nothing shows that the flow arrived. Its coflow then fails as abandoned (A73).

### No leader although a majority runs

A restarted coordinator does not vote until the others confirm that its disk has lost nothing. So if one of three is down and a second crashes and restarts, there is no leader until the first returns or an operator steps in.
Transfers continue at half speed or less. [Recovery](why-recovery-is-safe.md) lists all cases.

### Connections in place

When the agent paces a program's own TCP connection in the kernel (*in place*), the promises are [weaker](../../docs/in-place.md#what-you-can-rely-on).

- After a network outage, TCP sends the bytes that were granted before it all at once, as a sender that froze does. We have seen 122% of a port.
- A few bytes can leave just before their grants. Both ports keep room for them.
- `progress` needs CUBIC. Under BBR, a connection has stayed nearly still for minutes after an outage.
- Bytes that move while their sender's agent is down are counted only once it is back.

### Tunnels

An agent cannot see a program in another network namespace read, and never acknowledges its bytes. Such a program also weakens `progress`: the few bytes that it guarantees to a coflow can all go to a connection that nobody reads. [Tunnels](../../docs/tunnels.md#limits-of-the-guarantees) has the details.

### Capacity on the wire

Retransmissions, TLS and traffic to the coordinators need no grant, so a link can carry a few percent more than promised.

Suppose that an agent comes back with an empty or old disk, and cannot reach any coordinator or other agent. It then uses the capacity in its configuration file or on that disk, which may be higher than the one that the operator has set since.
The same holds if the agents that it reaches have been cut off since before that change. The agent sees just what it would if nothing had changed, and then it would owe a lone flow the slice of the former capacity. What follows depends on how far that was lowered:

| lowered to | what breaks | could any scheduler avoid it? |
| --- | --- | --- |
| half or more | `floor` | Only by serving little more than the slice after every restart, until a lease comes. |
| under half | `floor` and `port_capacity` | Not for `floor`, which allows a flow twice the new slice, and so less than the former one. |
| under the slice | the same | For neither. |

We tried holding every agent to 24% of its ports until its first lease. That halves the speed of each host that restarts during an outage, and at a quarter of the capacity it still broke both promises, `port_capacity` narrowly. Put a lowered capacity in the host's file too.
