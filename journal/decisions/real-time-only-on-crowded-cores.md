# Real time only on crowded cores

2027-01-10

Status: current. It amends [a core for the agent](a-core-for-the-agent.md).

## The problem

On `crowded`, 31 of a slow small shuffle's 37 units passed before its last claim was answered. Once [claims were answered locally](a-claim-is-a-label.md), that time was still there.

All figures are of a *fold*: the flows of one of `crowded`'s 16 hosts, played between two hosts of 1 Gbps and two cores each. It has 180 small coflows, so its p99 is the second worst. Each figure is one run, on a machine whose other cores were busy.

Stamps in the order and its answer split a claim, in ms:

| | to the agent | parse and verify | apply | back to the job's task |
| --- | --- | --- | --- | --- |
| median | 0.24 | 0.18 | 0.26 | 0.98 |
| p99 | 7.1 | 0.81 | 0.70 | **25** |

So the agent was quick, and the job was slow. `perf sched` showed the job's threads runnable for up to 18 ms, while in five of the longest such waits one of their host's two cores was idle for up to 10 ms.
Linux looks for an idle core when it wakes an ordinary thread. A real-time one stays where it last ran, unless another such thread is there. The agent wakes thousands of times a second, and each time pushes the job's thread back into that core's queue.

## Wrong guesses

| guess | what was found |
| --- | --- |
| Messages wait in the host's queue of 50 ms. | It was empty in all of 25 looks, and the switch's held up to 2 ms. |
| Claims wait in the agent's one thread. | In an execution trace all its goroutines together waited 1.2 s in a run of 8, mostly by yielding on purpose. |
| A small flow borrows a connection that still holds a large one's bytes. | The pool takes one back only after its answer. |

An earlier experiment had found it worse to drop real time, but with one core for each host. No core is idle there.

## Options

| the agent's class | back to the job, p99, ms | small p95 | small p99 |
| --- | --- | --- | --- |
| real time | 25; 37; 43 | 12; 16; 26 | 30; 39; 43 |
| no priority for any daemon, and two threads | 4.3 | 6.4 | 8.5 |
| nice -10 | 8.5 | 7.2 | 9.2 |
| **nice -10, and slices of 0.1 ms** | 9.5 | 6.8 | 10.9 |
| nice -20, and those slices | 6.3 | 7.5 | 8.9 |
| nice 0, and those slices | 4.5 | 6.9 | 9.8 |

The ordinary classes cannot be told apart. We chose the one that also goes first on a core that has just become busy.

With a spinning process on every core, that class had a small p99 of 95 and real time 107. So from Linux 6.12 on, short slices may be enough. Real time stays for crowded cores all the same: older kernels ignore slices, and a nice value counts only within the agent's own cgroup.

## The rule

The agent starts in real time. It reads the idle time of the cores that it may use every 100 ms, or once a second while it rests, and averages over about 300 ms. It is in real time while less than an eighth of them, and less than three, are idle. Its budget holds in both classes.

- **Not built: the agent's own wait for a core as the sign.** It is the harm itself, but real time hides it, so the agent would have to leave that class to find out.
- **Not built: a core of its own.** The jobs would have to be kept off it, which is the operator's business.

With that rule the fold had a small p99 of 19, 15 and 11, and the agent was not in real time in any of 140 looks.

On 16 hosts and a quiet machine of 32 cores, `crowded` had a small p99 of 17 to 20 before, and 11 to 14 after. The slowest shuffles' claims took 3 to 6 units and not 10. Other changes came between those runs.
With no priority at all and two threads, its mean nearly doubled, which the fold does not show. So the nice value, the slices or the one thread matter there.

**The cost.** A lone shuffle went from 7.5 to 9.0 ms over the same commits. Waking an idle core may be the cause, but that was not traced. When jobs fill all cores at once, the agent follows up to 0.4 s later, or 1 s if it was resting.
