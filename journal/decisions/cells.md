# Cells

2027-01-10

Status: current, as a design that is not built

[One leader](what-a-small-coflow-costs.md) has one log, one applier and one planner's lock, and its failure stops every call. Cells divide those among several groups. They save no processor time.
An earlier prototype of the exchange cost a leader of 5,000 hosts 0.4 cores and 0.7 ms. This entry adds the arguments that it lacked. No second reader or model has checked them.

## The design

A **cell** is today's group of coordinators. It has two roles.

| role | for | does |
| --- | --- | --- |
| **lessor** | some racks | reads their hosts' reports, and alone sends them leases |
| **owner** | some tenants | has their names, limits, quotas, coflows, counts and ledger in its log |

The first cell also holds the setup, and signs the directory. That says who leases each host and owns each tenant. A coflow's ID names its owner, and clients call that cell.

A host still sends one report and gets one lease. Both have a **section** for each owner that there is news for. The host keeps for each owner what it now keeps for the leader: the fence, the time that was answered, the time that was saved, and its batches of bills.
The lessor passes sections on, over one ordered connection for each pair of leaders' terms. **It stores nothing, and decides nothing about a coflow.** So it is a relay, but for one thing: an owner cannot afford every host's heartbeat. It gets **frontiers** in their place.

- Every 25 ms an owner sends each lessor a numbered *marker*, behind its sections for hosts.
- A frontier names a marker, and lists exceptions. It says: *every other host of mine has taken a lease that I sent after that marker, and has then made a report. I have missed no report of it since its last full section for you, and have passed all of them on before this message.*
- It also gives the oldest time up to which those reports have their counts, as an age on the lessor's clock since the marker came.
- Exceptions are the hosts that are silent, have restarted, or have more to tell of one of the owner's tenants. They are few, or else the frontier does not advance.
- When either term changes, the owner takes all of that lessor's hosts for unheard, and each sends it a full section.

## The arguments

**1. A frontier gives an owner just what heartbeats give a leader.** Today's proofs use three facts of a host: that no report is missing, that its last was made after some lease left, and up to when it has told its counts.
The lessor establishes each by today's code. The connection is ordered, so the owner has the sections before the frontier, and the host had the owner's earlier answers before it reported. The marker left before the lease, so the owner's time for it is early, which is the safe side. An age shrinks by 1/64 between clocks, as now.
A deposed lessor says only what was true of reports that it did read, and its frontier stops. So every fact that an owner holds is true, and a fault of a lessor looks like silent hosts.

**2. `registration_durable` and `complete_after_ack`** concern one coflow, whose commands are all in its owner's log. An acknowledgement is true whenever it arrives, and the job's word needs no host. An ending that waits for every host's report goes by frontiers, so by 1 it is never earlier than today.

**3. A host forgets nothing too soon.** Each watermark belongs to one coflow, so to one owner. The host drops it on that owner's `SavedUpTo`, under that owner's fence, which the lessor only copies. No host waits for *all* owners, so a dead owner pins only its own tenants' memory.

**4. Each byte is billed once.** [The invariant](a-count-settles.md#reopening) is between one receiver and one count. It needs that a count settles only after each host in contact has reported since its last answer, which is 1. A host among the exceptions is absent, and is named in the record or waited for.
A lessor's failure makes thousands absent, which is more than a record names. So no count settles while a frontier stands still. Bills go to the tenant's owner, with names for each pair of a host and an owner, so [old disks](a-bill-outlives-its-agent.md) are told as now.
Starts of agents decide whether a count is exact. A lessor lists a new incarnation as an exception until the owner says that it has logged it. That is one entry in every cell for each start.

**5. `service_rollback`.** An owner vouches only while all frontiers and its checkpoints together are under 0.9 s old. The path gains two hops and a marker's period, about 30 ms of the 0.3 s that is spare.
If a lessor fails, the owners stop vouching until its hosts are heard again. An owner that fails just then has a successor that withholds counts, as today. "In contact with the old leader" must come to mean "through a lessor that led".

**6. `port_capacity`, `floor`, `progress` and `tenant_share`** are kept by gates, whatever leases say. One lessor makes a host's lease, so it can still check that the rates fit. A queue depends on its coflow alone, so owners need not agree. Planned rates and uplinks' shares depend on a whole port, and move to the lessor, which needs each coflow's rank for that.

**7. Moving a host or a tenant.** A host takes a new lessor's leases once its directory names that one, and is an exception at both until then. A tenant moves only while it has no coflow or quota, and its ledger stays behind.

## What stays open

- A limit for the whole cluster must be divided among cells ahead of time, so one may refuse while another has room.
- One tenant cannot outgrow a cell.
- A backup is one for each cell, and a restore must raise every cell's epoch. We have no argument for restoring only one.
- Rates that are planned at each end apart may disagree. That costs speed only, and is not measured.
