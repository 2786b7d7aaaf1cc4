# Who starves in the busy audit

2027-01-08

Status: current

All runs are emulated, with `AUDIT_IN_PLACE=1 AUDIT_BUSY_CORES=1` on seven cores of a shared machine. They follow [these](auditing-in-place-again.md). **On seven cores the audit still does not pass reliably.**

| seed | what was new | checks that failed |
| --- | --- | --- |
| 916 | | `exactly_once` (an agent took 1.2 s to restart), `service_rollback`, `port_capacity` |
| 917 | coordinators in real time; not kept | `port_capacity`, `availability` |
| 921 | coordinators take short time slices; daemons start at nice -10, as under systemd | `port_capacity`, `availability` |
| 923; 924; 925 | [the agents' monitor thread](../decisions/a-process-for-each-host.md) leaves real time | `port_capacity` in all; `floor` in 924; `progress` in 925, [by BBR](../bugs/in-place/bbr-took-a-cut-for-a-rate.md) |
| 926 | one thread for each application; not kept | `progress` |
| 927 | single threads' waits count as readers' stalls; not kept | `port_capacity` |
| 929; 930; 931 | stalled allocations count as readers' stalls (`bc07ecb7`) | none; none; `availability` |
| 933 | the driver at nice -10; not kept | `progress`: it drove far more load, and the readers starved |
| 937; 939 | a fresh process asks whether the members are well (`2e290c90`) | `port_capacity` in both |
| 941; 942 | `6a4e5b4f`, with ports of half the rate | `service_rollback`; none |
| 943 | `6a4e5b4f`, with **no** spinners | `progress` |

Seeds 919, 928 and 935 were runs of half a minute, for diagnosis, and had no violation. 917, 921 and 928 missed the planted defect of `floor`, having no window free of stalls to plant it in.

## Who starved

- **The coordinators did.** With short slices and nice -10, no count was over 0.6 s behind, except in 941. The two were not measured apart. Real time cost them more processor time, and its budget would demote a leader just when it is busiest.
- **The agents took the most,** about four of the seven cores. Once their monitors were calm, applications waited for a core for 18 to 27% of a run, and not 30 to 40%.
- **The driver did.** Its calls took 1 to 2 s, while `curl` at a high priority had its answers within 3 ms of its handshakes. That is all of `availability`.
- **The readers did.** Go's collector held their allocations up for as much as 232 ms, while the probe, which allocates nothing, woke on time. They then read up to 2.5 times a port's worth in 100 ms.

## What is open

- **`port_capacity` in 937 and 939** [followed pauses of one session](../bugs/streams/readers-got-bursts-from-a-paced-port.md). As always, only the bytes *read* were too many. Those both written and read within a window never passed 0.998 of a port.
- **In 941 a count lacked 0.8 MB,** which [neither host had saved when both rebooted](../bugs/counts/two-reboots-lost-the-last-bytes-in-place.md) (T346).
- **In 943 two coflows of streams stood still for 1.02 and 1.08 s** with no excuse, after their sender's agent had restarted while the leader was cut off. Their reader waited 0.28 s for a core. The agent had [waited for that leader's answer](../bugs/scheduling/a-silent-member-held-up-a-restarted-agent.md), which is mended.
