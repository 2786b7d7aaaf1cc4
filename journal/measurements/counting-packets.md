# Counting the leader's packets

2027-01-05

## The problem

On 1,000 real hosts, every packet of the leader's machine passed one thread of a tunnel, at about 16 µs each. [Sending less](../decisions/sending-less.md) counted messages, but such a path
is filled by packets. It also left 1,000 hosts at a gap of only 100 ms, and left 10,000 hosts worse off than in 0.1.0.

We ran `bench control` in a network namespace, and took each socket's `segs_in`, `segs_out` and data segments from `ss -ti` at both ends of the window.
TCP's pure acknowledgements were 40% of all packets. A report gets one at once, because it follows a silence.

## What we changed

1. **Raft batches pass a token bucket,** of one for each 1.4 ms after a burst of 16. The leader's own write also used to send each follower an empty append, to announce the commit.
   Checks of leadership pass another bucket, of one for each 5 ms.
2. **The quiet pace begins sooner and goes further.** The gap is 300 ms at 1,000 hosts, and 400 ms from 1,167 on. A lease still has 1.25 s left when it is renewed.
3. **An old coflow's last acknowledgements may wait** for a sixteenth of its age, from 834 hosts on. They then often share a report. A coflow under 200 ms never waits.
4. **A lease carries the TCP acknowledgement** of the report that it answers. Every other report is acknowledged at once, since the kernel's timer of 40 ms would seldom save a packet.
5. **Large clusters wake fewer threads:** reports are read in rounds of up to 2 ms, and plans are up to 8 ms apart.
6. **The log's thread does less.** It applies all waiting entries under one hold of the lock, and leaves decoding and answering of large batches to other threads. Snapshots of a large state are rarer.
7. **A new leader renews leases at every plan** for its first second, from reports that it has yet to read.

| emulated, at the leader, a second | 1,000 agents: before | after | 2,000 agents: before | after |
| --- | --- | --- | --- | --- |
| reports | 12,000 | 6,300 | 13,900 | 10,900 |
| leases | 6,700 | 2,200 | 4,400 | 4,700 |
| messages to members | 3,500 | 1,700 | 5,800 | 1,700 |
| all messages | 28,300 | 14,700 | 35,400 | 24,500 |
| **all packets** | **45,100** | **24,100** | **53,900** | **39,400** |

For the first two columns, an HTB class held the leader's packets to 16 µs each. Registration p99 went from 12.1 to 5.5 ms there, and was at most 7.6 ms in any second. Those are single runs.
The synthetic agents still say a little more than the real core: simulated `peak` at this pace peaks at 8.3 reports for each host and second, and the benchmark at 10.3.

On a quiet machine of 32 cores, with builds from along the way, none of which had the first half of change 6:

| emulated | runs | leader's cores | all members' | registration p99, ms | failover, s | expired leases |
| --- | --- | --- | --- | --- | --- | --- |
| 2,000 agents | 4 | 1.6 to 2.0 | 2.6 to 3.2 | 5.6 to 9.2 | | 0 |
| in a storm of 200,000 reports a second | 1 | 2.4 | 3.5 | 8.8 | | 0 |
| 10,000 agents | 3 | 6.9 to 8.0 | 9.4 to 10.9 | 128 to 143 | 0.86 to 0.94 | 0 |

The leader's memory does not grow with a storm. It is the heap filling up to `GOGC=300`: with no coflows arriving, a storm of 60 s had 516 MB after 15 s, and 532 MB at the end.

## What it costs

In simulated `peak` on 100 hosts, with three seeds, the small p99 and the mean CCT are 2.94 and 751 ms at a gap of 300 ms without change 3. At the pace of 1,167 hosts and more, they are 3.14 and 770 ms.
Change 3 alone costs 2% of the mean and nothing of the p99 (200 hosts, one seed), and saves a tenth of the reports. 120 seeds of `torture` at that pace broke no promise, and no count rolled back by more than 0.5 s.

Under load a commit waits for its batch. A gap of 0.5 ms gave a median registration of 2.1 ms in place of 2.9, for 5,700 more packets a second and a quarter of a core more in each follower.

## What is left

At 10,000 agents the profile is flat: the planner takes a fifth, calls a quarter, agents' sockets a fifth, and Go's scheduler a seventh. Outside the burst, registration p99 is 8 to 25 ms in most seconds.
In the burst, 17,000 registrations a second wait for the registry's lock, and the log waited for it once for each batch. That is why it now takes all waiting entries at once.
With 8,300 registrations a second at 2,000 agents this made no difference that we could measure. Copying the registry for a snapshot also stops the log, seemingly for up to 100 ms.

An idle host still reports at every heartbeat. It could wait until its lease needs renewing, but no host of `peak` is ever idle.

## Wrong guesses, and options not taken

- **That protobuf had made the log dear.** Decoding is under 2% of the leader. Followers paid for one write and two messages for nearly every entry.
- **That fewer threads would help.** One run with six threads took 1.7 cores against 2.0. Two more pairs gave 1.8 and 1.6 with six, and 1.6 and 1.6 with 32.
- **Followers as relays.** By these counts they would spare the leader of 1,000 hosts about 4,000 packets a second, and 15,000 in a burst. But each completion would take another hop and another batch,
  the packets would move to machines whose answers commits wait for, and a paused follower would age its hosts' counts. The message target was met without them.
- **Reports over UDP** would have no acknowledgements. They would need their own encryption, retransmission and firewall rule.
