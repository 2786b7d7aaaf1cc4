# What the control plane costs

2027-01-10

Status: current

On the bed `flows`, with 40 hosts, the coordinators took 10.6 core-seconds and 269,000 context switches, a fifth of the run's. On `peak4` they made nearly half of all switches. The planner was a tenth of their time, and the rest was waking up.

## Wake-ups

| cause | change |
| --- | --- |
| Each ordinary system call wakes Go's monitor thread, which then polls every 20 µs. It made over half of the switches. | The members' and the callers' sockets use `sock.Direct`. Timers have 1 ms of slack in a cluster of any size, for the syncs that remain. |
| The reader of reports blocked in `epoll_wait`, which keeps that monitor awake for 10 ms. | It waits in the runtime's poller, on a second epoll that rings once. Without that, a large cluster's every report would wake a thread. |
| The leader planned every 2 ms. | `Planner.Due` says when a plan has work. Up to 500 hosts, the thread that has read a report plans at once, so its answer waits for no timer. |

Together these took the coordinators to 108,000 switches and 8.5 core-seconds, in runs where the agents took 57 and 63. We did not run them one by one.
