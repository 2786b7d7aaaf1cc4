# What a wake-up costs, and which ones an agent can do without

2027-01-10

Status: current

All figures are emulated, with `tools/limits/run` on six cores of a virtual machine whose other cores were busy.

## The problem

On 160 hosts the agents took 368 core-seconds, where all of plain TCP's run takes 135. The core's `Step` is a tenth of that. This is about the rest.

| `flows`, 48 hosts | core-seconds | |
| --- | --- | --- |
| prompts | 10.9 | Two thirds are TCP's sending and receiving. |
| Go's scheduler | 9.4 | A third of it wakes a second thread, which finds nothing. |
| links: writing and reading | 4.9 | |
| what their messages cause | 3.5 | |
| looks at lanes | 5.1 | |
| the core's step | 4.7 | |
| sweeps, with their timer | 3.4 | 0.6 is a search of 32,768 slots each second. |
| Go's monitor thread | 2.3 | |
| looks at the interfaces | 1.7 | 0.7 copies the programs' instructions, to learn their IDs. |
| the alarm | 1.3 | |
| calls, reports, the disk and others | 8.0 | The garbage collector has under 0.3. |

Of 371,000 steps, the core's alarm asked for 161,000, links for 114,000, **the sweep's timer for 104,000**, and the kernel's bell for 23,000.
All in, a step costs 150 µs, since each finds cold caches: even a walk of three stack frames took 12 µs. So it pays to drop a wake-up, and hardly to tune one.

## How it was measured

The same binary took 57 and 86 core-seconds, by what the machine's other cores did. So two binaries shared each run, one on the even hosts and one on the odd, and then changed places.
A ratio below is the geometric mean of both runs. Odd hosts have 0.88 of the even ones' work, and a ratio marked † is of one run, corrected by that. Ratios repeat within about 0.03.

## What each change gains

| agents' processor time, new over old | `flows` | `peak4` |
| --- | --- | --- |
| A sweep is part of a step, and the search covers only new slots. | 0.92; 0.94 | |
| The spare thread runs only when it is wanted. | 0.91†; 0.89 | It has none, in real time. |
| all together | **0.84** | 0.98 |
| their steps | 0.62 | 0.97 |
| their context switches | 0.67 | 0.87 |

**A sweep has no timer.** The first step in each period of 10 ms takes it, and the alarm is set for it only if no step is planned within 5 ms of that. It does not wait while a connection is at the floor. While all connections doze, or only kept slots are left, a step every 40 ms renews the heartbeat.
A timer of Go's also wakes the monitor thread, which the alarm does not. The price is that an idle agent passes for absent once it is 55 ms late, and not 90.

**The spare thread** was [for bursts of handshakes, and for payload](a-second-thread.md). Those now ask for it, and it goes after a second or two without them. An agent that only schedules in place thus has one thread, as it had in real time.
[A controller that goes by load](what-a-claim-costs.md) would add the cost just when there is none to spare, but this one goes by the kind of work.

**The pool of links** is reviewed when a link or the directory has changed, and otherwise every 5 s. With 2,000 links a review holds the lock for 1.4 ms, and there were two a second. Such links cost an idle agent 2.8 ms a second, and now 0.8. No bed has so many.

`TestTheMapsOfAnotherReleaseAreReplaced` failed once beside these changes, with ports at 130%. Its new agent had taken seconds to load, so the peer had let the connection go. With that forced, it failed 2 times in 8 without the changes, and once in 8 with them.

## What lost

| option | on `flows` | why it was not kept |
| --- | --- | --- |
| [The thread sleeps until an alarm that is under 2.5 ms away](what-a-wake-up-costs-nap.patch), so that all events share that wake-up. | 0.98† | Events that come close together find warm caches, and were cheap already. It would delay first bytes. |
| [Timer slack of 0.4 ms](what-a-wake-up-costs-slack.patch), so that the monitor polls less. | 0.94†, and 0.89 of the switches | With one thread, each sync of a disk would stop the agent for 0.8 ms and not 0.14. Half of the gain is from the audit's own writes. |
| [Huge pages for the heap and the program](what-a-wake-up-costs-huge-pages.patch). | 0.97 | That is within the noise, and costs memory. |
| [No wake-up for a sweep in which no visit is due](what-a-wake-up-costs-empty-sweeps.patch), though connections are awake. | 0.99, and as many steps | A host with such connections steps that often anyway. |
| [A link's ACK waits up to 20 ms for its answer](what-a-wake-up-costs-acks.patch), also after a silence. | 39,000 bare ACKs and not 48,000, for 55,000 writes | That is 1% of all packets. The last message of each exchange still needs its ACK, and every link's RTT, and so its time-out, would grow. |

These were not built, since the profile bounds their gain:

- **One goroutine with an epoll set of its own,** for links, bell and alarm. This was the plan. But with one thread Go's poller already runs all that is ready before the stepper, and a set inside it costs one more system call than it saves.
- **No read that ends in `EAGAIN`.** All reads together are 2.4%, and an end of the stream that shares its edge with data would be missed.
- **Messages that wait to share a write.** A link carries two messages a second, so a write has 1.1. Only fewer messages help.
- **A cheaper commit of bills.** It is under 1% of `flows`, `peak4`, and `crowded4` with `--fetch`, none of which has unclaimed traffic. With warm caches its JSON takes 2 µs for one application, and 12 for forty.
- **Rarer keep-alives on idle links.** By arithmetic they are 1% of the packets of 160 hosts, and 230 a second each way for one of 1,000. But since [pings are rationed](parked-lanes.md), a keep-alive may be what shows a parked lane that its link is dead.
- **No visits to lanes that wait.** All visits are 4%, and they also undo TCP's back-off and notice an absent peer.

## What stands in the way

- **Prompts are a fifth of an agent on `flows`, and over half on `peak4`.** They follow the number of grants, as do the alarm's steps.
- **The monitor thread makes half of an agent's context switches.** Each ordinary system call has it poll every 20 µs until the agent sleeps, 7 times on average. Half of those calls are the audit's.
- **Every agent's `on_read` runs at each read on the machine.** That was 4.3 of 89 core-seconds with 48 hosts, and it grows with their square, so it should be about 15% with 160. Three quarters are the kernel's calling of each program, which no early return saves.
  A real host has one agent. One program for all of a machine's agents would help only the bed, and would need pins that clusters share.
