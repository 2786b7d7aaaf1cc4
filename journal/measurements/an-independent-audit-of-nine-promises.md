# An independent audit of the nine promises

2027-01-05

This summary stood in the manual until release 0.2.0.

This audit was made by someone who had written none of the scheduler and had not read its code or its other audits. They used a black-box harness of their own, which is not in this repository.
[The journal](an-audit-of-all-three-transports.md) has its scenarios, and what its earlier rounds found.

### Method

The runs were emulated: three coordinators and five hosts of 40 Mbps, each a process in its own network namespace. Each had its own file system, which could lose power.
Five tenants sent uneven load through streams, tunnels and connections in place, with slow readers, retried tasks and racing calls.
The harness recorded every call, write and read. It also recorded each packet between hosts, with the kernel's time stamp.

The faults were those of a bad week. Leaders were killed, paused and cut off, all coordinators lost power, and members returned with empty or old disks.
Agents were killed or restarted several times in a row, also with no leader. Hosts rebooted or were cut off in one or both directions. There were also outages of 70 s, a flood of registrations and rolling restarts.

The checks found all 25 faults that were planted in a record. They also failed a live cluster whose policy or capacity had been changed without telling them.

### Result

Commit `58078f3` ran 15 scenarios with CUBIC, and two of them again with BBR. The 17 runs lasted 27 minutes, with 101 losses of a leader and 171 faults of hosts or paths.
**Three promises broke, and the other six showed no breach.** All breaches but one concern connections in place.

| promise | checked | worst figure | result |
| --- | --- | --- | --- |
| `exactly_once` | 45,805 flows, 9.8 GB | | held |
| `complete_after_ack` | 24,187 complete coflows | 2.5 s early | **broke once**, in place |
| `registration_durable` | 267,149 calls | | held |
| `service_rollback` | 9,119 counts after a failover, and 1.1 million counts in all | 23 s, where 1 s is allowed | **broke** 191 times in place, and once for a stream |
| `no_silent_drop` | 100,116 registrations, of which 22,459 of a flood were refused | | held |
| `port_capacity` | 8.1 million windows | 104.5%, where 105% is allowed | held for the payload on the wire |
| `floor` | 165,313 windows | 53.0% of a port, where 52% is allowed | no breach shown; two peaks are void |
| `progress` | 21,910 coflows | 3.4 s, where 1 s is allowed | **broke** for one connection in place, under BBR |
| `tenant_share` | 839,949 windows | 0.04 s short, where 1 s is allowed | held |

These were the breaches.

- A connection in place had its sender's host rebooted while its reader rested. Its coflow was complete 2.5 s before the reader took the last bytes.
- After a failover, 177 counts were short for connections in place that had lived through a fault of an agent or a path. The worst lacked 3.3 MB, in the run with outages of over a minute.
  Ten counts of such connections exceeded the bytes written, by up to 18 KB.
- Four other counts of connections in place were short by at most 4.7 KB, which was 1.06 to 1.8 s of their sending.
- One stream's count lacked 15 KB at a failover that came 3 s after a host's reboot.
- Under BBR, one connection in place stalled 21 times after one-way cuts, for up to 3.4 s.

Two more findings break no promise. One coflow in place failed as abandoned after network cuts, although all its bytes had been read. And 770 complete coflows in place showed fewer bytes than they had delivered, nearly all after a fault.

These results were void.

- Two peaks at the floor were at most one point over the limit. A sender that is 1 ms late would explain that, and the probe cannot see so short a stall.
- In the run with a backlog after a long outage, two coflows of streams and two of tunnels stood still for up to 1.19 s while the machine stalled repeatedly. That run is no evidence for `progress`.
  It was repeated with another seed, which the table leaves out. The machine did not stall then, and the worst wait was 0.74 s.
- Two more stalls of the connection under BBR coincided with stalls of the machine.

The machine stalled for 7.7 s in all, and for at most 1.3% of any run. Faults and stalls excused 16% of the time for which flows were backlogged.
The audit did not try five coordinators, changes of membership, provisional tickets, pools, unclaimed connections or fast ports.

The guarantees list what is still open as [known limits](../../docs/guarantees.md#known-limits). The journal has [every earlier audit](black-box-audits.md), and [the bugs that the checks have found](guarantees-and-their-evidence.md#bugs-found).
