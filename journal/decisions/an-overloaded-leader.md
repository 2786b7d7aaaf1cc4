# An overloaded leader

2027-01-08

Status: current

At 20,000 hosts [a rolling restart in the burst](a-planner-in-turns.md#results) had expired 20,237 leases, and one plain run had collapsed. The aim was that overload delays registrations, and never leases or saved counts.

**A failover with a dark rack lost no lease, in one run. No checked answer at that size has broken `service_rollback` since these changes. But every rolling restart in the burst still lost leases, and one collapsed.**
The last change answers that collapse, and has not been run at that size.

## What we found

`bench control` now looks counts up for the whole load, and checks each answer that follows a leader's kill. Temporary timers showed each member's seconds.

| cause | how we knew |
| --- | --- |
| **The load starves.** The members have priority, and 2,000 agents share a few threads with their jobs | In a collapse of 1,700 agents on four cores, reports fell from 8,000 a second to 100, and the leader had no backlog. 4,680 of 4,681 leases expired while their own agents were over 0.5 s late. The result now counts those, and `--apart` gives the load half of the cores |
| A leader that is behind goes on admitting | After a failover in the burst its backlog grew to 6.9 million rows, while it registered 12,000 coflows a second. Counts became 4.3 s old |
| A new leader gave up on first reports by the clock | In that run it answered with 5.2 million rows unread, and a count lacked 2.3 s of sending |
| A restarted member can be elected before it has applied the log | It had up to 295,000 entries to apply, for 5 to 10 s, and a lease has 1.25 s left. We think that this expired the 20,237. It did not recur in our runs, but a test forces it |
| A renewal counted from when its report was made | With one core for the leader of 2,500 agents, leases expired although the backlog had room and the agents were punctual |

## The rules now

- **Members bridge a failover.** Beyond 3,000 hosts, keep-alives name the agent's lease and read its clock. From an election on, each member renews its own agents' leases of earlier terms, for at most 30 s.
- **An agent whose lease is five eighths over asks all its members,** if it is reporting. Any that knows a leader answers at once.
- **Registrations are paced by the lag** from a report's arrival to its checkpoint. Up to 200 ms none waits. The pace then falls from 2 a second for each host to 0.1, at 400 ms.
- **A new leader shows no inherited count while a living host's first report is on its way:** in the backlog, in an unread socket, or from an agent that a member bridges. A call fails after 5 s, and is safe to repeat. Searches, explanations and the overview keep to that too.
- **A renewal counts from when the report was read,** and an agent that leaves a silent leader for a relay sends no full report.

| option | why not |
| --- | --- |
| Longer leases | The floor would come later after a real outage |
| Put reports into the log without the planner | Applying the log is the busier stage: about 750 ms in each second of the burst |
| A leader steps down when its counts lag | It would meet the promise's words. But the successor has more to do, and slow disks would cause elections without end |

**What can still break `service_rollback`:** a host dies with a leader whose saved counts were over 1 s old. Living hosts tell their counts again, but a dead one cannot, and its crowded peers tell their marks only 3 s later.
Pacing shortens that time, and does not remove it. A stalled disk has the same effect (C132).

## Results

These are emulated, with `bench control --agents 20000 --coflows 30000 --tenants 400 --duration 4s --rolling-restart` on 32 virtual cores. Each is a single run.
The first two commits ran in turn, with the timers and the same benchmark. The third ran on another machine, before a rebase, and also has faster registrations.

| | leases that expired | unfinished coflows | answers that broke `service_rollback` | the oldest count, s |
| --- | --- | --- | --- | --- |
| `24c3952f` | 1,346 | 0 | 0 of 1,286 | 1.7 |
| `5c7d250f`: bridging, pacing and the wait | 531 | 0 | 0 of 814 | 1.7 |
| `186c1db2` | 9,935, of which 9,751 had late agents | 0 | 0 of 2,366 | 4.7 |
| `24c3952f`, `--apart` | 3,047 | 0 | **1 of 74** | 4.3 |
| `5c7d250f`, `--apart` | 145 | 0 | 0 of 1,617 | 0.97 |
| `186c1db2`, `--apart` | **71,575** | **117,113** | 0 of 1,855 | 8.0 |

The last run had no timers, so its two causes come from reading the code, and are not proved. `e8885d93` answers both.

- We had let only a lease on the agent's present way count as an answer. A leader that is seconds behind still uses the former way. So agents changed ways each second, and sent full reports.
- A leader reads an agent's clock from its reports. If even the first is read late, every renewal is that much too short.

With `--duration 12s --failover --dark-rack`, at `5c7d250f`, no lease expired and every coflow finished. The closest lease had 826 ms left, against 100 and 358 in the earlier entry. None of 737 answers lacked any sending from before the kill.
Until the kill no count was over 910 ms old. Registration's p99 was 3.0 s. `failover_ms` now ends with a member's renewal, and was 388.

**Starting at once.** In seven runs, all 20,000 agents had their connections and a lease 3.8 to 4.2 s after they began to dial, and no lease expired before the window.
Quotas stay at 100 a second, since each takes 8,192 IDs, which must stay behind the clock. So 2,000 new homes need 20 s, and register at the leader meanwhile.

## Each change by itself

These are emulated, with `--agents 2500 --coflows 3750 --tenants 50 --duration 25s --apart` on four cores of a saturated machine. The thresholds for relays, marks and pacing were scaled down to that size.
The leader had under one core, which is too little for that load. In all runs but one, 5,000 to 28,000 coflows did not finish in time. Rows of one commit ran in turn.

| | leases that expired | the oldest count that was seen, s |
| --- | --- | --- |
| `f871266e` without pacing | 0; 3,232; 37 | 2.1; 11.8; 3.9 |
| with pacing | 2,726; 2,049; 4,738 | 3.3; 1.3; 2.5 |
| `186c1db2`, which renews from the reading and changes ways later, without pacing | 2; 0 | 7.6; 6.1 |
| with pacing | 0; 0; 1,045 | 2.3; 1.3; 1.9 |

So pacing keeps counts younger and saves no lease. It left more coflows unfinished in every pair. Bridging was not measured apart. In `TestLeasesOutlastANewLeaderThatIsSlowToApplyTheLog`, nothing else renews.
At `e8885d93`, one rolling restart of 1,400 agents on those cores lost one lease, and finished every coflow.

## Memory

One run of 15 minutes, at `5c7d250f`, had 1,200 agents on four cores. Its burst fell in minutes 7 and 8, when the load ran late. 9,323 leases expired in the run.

| minute | 1 | 2 | 4 | 6 | 8 | 10 | 12 | 15 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the leader's most, MB | 657 | 796 | 799 | 818 | 978 | 902 | 904 | 909 |

At 20,000 the leader had 3.3 to 3.6 GB in the short runs. A run of 330 s reached our limit of 385 s without a result, so 4 GB after 15 minutes is not shown.

## What failed

- **Holding the load's jobs back while its agents run late.** We tried a gate, and then tokens for each round of the agents. 6,223 and 6,795 leases still expired, since the process simply lacks cores. The load is unchanged, except that a restarted member gets its priority again.
- **No full report on leaving a silent relay.** The next heartbeat comes too late for the lease.
- **Counting patience from the lease's beginning.** A slow leader then got up to 1,800 full reports a second from 2,500 agents.
- **Staying with a way while the agent itself is silent** gained nothing: 7,138 leases expired, against 6,183.

## 100,000 hosts: aggregation or cells

The second column is from the timers at 20,000 hosts, and the third is five times that.

| | 20,000 | 100,000 | what aggregation on the way could save |
| --- | --- | --- | --- |
| the leader's cores for heartbeats, counts and leases, with no arrivals | 2.9 | 15 | the sockets' part. Rows do not merge, since a rack's hosts share few coflows |
| its further cores for 11,000 registrations a second | 5 | 25 | little: each coflow has its ticket, seal, acknowledgements and ending |
| applying the log outside the burst, threads | 0.35 | 1.75 | nothing |
| registrations a second that the burst asks for | 34,000 | 170,000 | nothing |
| those that one group took in it | 18,000 to 20,000 | the same | |

Even free aggregation leaves one thread with 1.75 s of the log in each second, so only [cells](twenty-thousand-hosts.md#cells-and-100000-hosts) reach 100,000 hosts.
Five cells of 20,000 carry the usual load, and pace the burst as here. Nine take the burst as it comes. They save no processor time, and are not built.
