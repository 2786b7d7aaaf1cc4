# Two tests timed the machine, and not the scheduler

2027-01-09

**Found by** CI. In `TestSteeringReachesRunningCoflows` a port of 20 Mbps stayed 0.71 full for a minute, where 0.75 was asked. `TestDoctorFindsWhatIsWrong` wanted `ok shaping`, and the doctor warned of 69%.

**Cause.** The virtual machine's host took 59% of these cores' time while they were 17% busy, so a process woke milliseconds late. A flow's window is about 5 ms of its port, and a gate makes up for 1 ms, so the port stood idle.
That is by design: longer windows would queue in front of small coflows, and no promise is about a full port. Side by side, `70aa5d5f` carried 10.9 Mbps and this code 9.6, which also had the yardstick's cluster to start. The doctor's warning was true.

| option | outcome |
| --- | --- |
| Keep the cores awake with spinners of the lowest priority | 14.7 to 18.3 Mbps in place of 13.0 to 14.0. Not adopted: it burns the time that the host is short of. |
| Widen windows and deepen buckets for late agents | Not built. It would be work on speed, and bursts after a stall endanger `port_capacity`. |
| Lower the two limits | That would loosen them on every machine. |
| **Measure against a lone flow** | Chosen. It runs at the same time in a cluster of its own, and fills its port on a quiet machine, where the limits are so unchanged. |

An independent reader rejected our first form: the lone flow has the same scheduler, so a bug that halved every port would have passed. It now counts only while stolen time or oversleeping shows that the machine is late,
and for no less than a third of a port.

Our first comparison of old and new was void: these tests run their own program as the nodes, and ignore `SHUFFLEFAIR_BINARY`.
