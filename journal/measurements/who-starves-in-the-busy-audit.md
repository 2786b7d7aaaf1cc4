# Who starves in the busy audit

2027-01-08

Status: current

All runs are emulated, on seven cores of a shared machine. The first table has `AUDIT_IN_PLACE=1 AUDIT_BUSY_CORES=1`. The runs follow [these](auditing-in-place-again.md). **On seven cores the audit still does not pass reliably.**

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

## Later runs, on a machine that grew crowded

All but 982 had connections in place, on the same seven cores. From 959 on, the machine's load was 50 to 100 on 32 cores, and up to 9% of these cores' time was stolen. **Of those runs only 972 and 982 passed, and none with spinners.** A star marks a run whose cores also compiled, or ran tests, for much of the time.

| seed | spinners | applications waited for a core | checks that failed |
| --- | --- | --- | --- |
| 954\*, at `70aa5d5f` | yes | 15% | none |
| 955\*, with a flight recorder | yes | 32% | `port_capacity` and `floor`, [by reads](../bugs/streams/readers-got-bursts-from-a-paced-port.md) |
| 956; 957; 958, with a cure for that, which was not kept | yes | 35; 39; 37% | none; none; `progress` |
| 959, likewise | no | 13% | `progress` |
| 960; 962 | yes | 60; 58% | `progress` in both; `service_rollback` in 962, after both hosts had rebooted (T346) |
| 961 | no | 7% | `progress`. Then a coordinator died of the starting shell's `SIGHUP`, which failed five more. Use `setsid`. |
| 966\*; 963; 968 | no | 24; 16; 16% | `progress` and `tenant_share` in all; `exactly_once` in the first two, by claims that slow agents refused or left unanswered; `registration_durable` in 966, [since mended](../bugs/clients/a-sealed-coflow-had-no-name.md) |
| 967; 969 | yes | 64; 68% | `progress` in both; `complete_after_ack` in 967; `floor` by reads in 969 |
| 970 | no | 12% | `progress`, `complete_after_ack` |
| 971, at `8c8ac0cd` | no | 11% | `progress`, 64 times, for up to 1.4 s |
| 972, at `ec170fdb` | no | 7% | none |
| 981, at `98b8db8f` | no | 9% | `progress`, 90 times, for up to 2.2 s |
| 991, likewise | yes | 50% | `exactly_once`, twice |
| 982, at `3114890d` | no | 6% | none |
| 983, likewise | no | 11% | `complete_after_ack`; `progress`, 80 times, for up to 1.3 s |
| 993, at `d852ef07` | yes | 47% | `progress`, 4 times, for up to 1.4 s |
| 985, likewise | no | 10% | `progress`, 284 times, for up to 1.8 s |
| 995, likewise | yes | 43% | `service_rollback`; `progress`, 3 times, for up to 1.1 s |

Seed 965 was stopped as it began. Runs of 25 s without spinners, in turn, show no difference between the builds, so we blame the machine:

| | violations of `progress`, seeds 963; 964 | GB moved |
| --- | --- | --- |
| `70aa5d5f` | 327; 11 | 1.1; 1.2 |
| `4906cc6f` | 443; 8 | 1.0; 1.1 |

The first of the later build's runs also broke `registration_durable`, and so did its repeat.
With spinners, the agents' monitor threads [are in real time again](../bugs/scheduling/a-real-time-thread-waited-for-the-monitor.md). In 962 they took 0.6 to 0.7 cores, beside the agents' other 3.0.

## What those failures were

**In 967 and 983 a coflow failed whose reader had every byte (T347).** The server's agent died half a second before the last read. The client moved the pooled connection to its next coflow, and reset it when that one failed.
The agent gave that reset as the cause for every binding that was still open, so it hid that the earlier one lacked only its exit's word. A test gave the same message. Since `dab68c43` that coflow is unverified.

**In 970 a coflow was unverified with no fault of its hosts.** Its server's agent had restarted 4.3 s before a home that was cut off admitted it. It ended 0.1 s after that home had found the leader again.
The record does not show the order of the home's calls. But a test gave the same ending: the leader adopts the ticket, and the seal, which takes one round trip, overtakes [the word on the ticket's age](../decisions/homes.md#starts-that-a-home-has-missed), which takes two. Since `2814947d` the seal waits.

**In 963 and 966 the attempts that we looked at had failed visibly, before any byte.** After a restart, an agent took 4.1 s to load its BPF programs in 963, and 2 s to start in 966. It refused claims meanwhile, and the audit allows one second.
In 966 other claims had no answer from a running agent within their 3 s. That agent was the busiest host's. We mended nothing here (T343).

**In 991 two retries of complete coflows were refused.** Their sender's host was down for 15 s, so their readers gave up after [the 5 s that are documented](../../docs/api.md).
The audit excuses that, but it times the fault from the sender's start, which seems to have waited for the reboot. We think that the check is wrong here, and have not changed it.

**In 995 some final counts stayed lower bounds with no fault injected.** Their coflows ended at 3.5 to 4 s. At 3.7 s the members had replaced a leader that took 0.6 s to hear of it, presumably for want of a core. The one count that we looked at had the right value.

**`progress` is not traced to a cause.** With spinners, in 993 and 995, six of the seven readers had waited for a core for most of their stalls. Without, in 971, 981, 983 and 985, they had waited for only a part.
There 38 of the 42 stalls that were printed had a flow of the busiest host, and many ended together. That fits one agent that lacks processor time, but nothing measured it.

## Seed 985 on older code

To see whether the stalls were new, 985 ran again on the crowded machine, once on each of two builds, with no spinners. Both broke `progress`.
`70aa5d5f` had 1,237 violations, of up to 2.5 s, and its applications waited for a core for 15% of the run. The code of `c4ea51f5` had 130, of up to 1.9 s, and they waited for 9%.
So the stalls are older than the last changes. In the runs of 949, 951, 972 and 982, which passed, applications waited for 6 to 7%.
