# A thousand streams of one process

2027-01-04, with additions on 2027-01-05

Status: current

A Spark executor has hundreds or thousands of streams on one connection to its agent. With 1,000 backlogged a port of 25 Gbps was
[often mostly idle](lending-memory.md#many-streams), and with 5,000 always. We made that a row of `bench link`, with a 10 MB coflow timed beside the busy streams. The first version
of the row gave that coflow a client of its own, and so missed the worst of it: in the same process it took seconds. All figures are emulated. Those here are single runs on a shared
Intel machine whose load moved some by half; the ones from a quiet machine are in [performance.md](../measurements/measurements.md#the-agent).

## What was wrong

We had thought it one fault. Logging each grant, window and payload showed five, which fed each other.

1. **Windows evened out.** Each flow that was served got half of what was free. Any gap on the port let the gate serve the 8 KB that all the others hold, each of those took its
   half, and the best flow's window decayed until all had 48 KB. Frames of that size cost more than the agents have.
2. **The client's queue had no bound.** Bytes that the agent had asked for were queued for the socket at once. They arrived after their window had gone stale and been taken back,
   and were asked for again. The agent took in 1.7 GB/s and sent a quarter of that.
3. **Bytes that had left shared memory never went back,** and the socket carries only 14 to 22 Gbps. The best flows were the ones that had lost a window before.
4. **Every starving flow asked for more.** Its grant was 16 KB, which emptied its hand: 8,000 requests a second, ahead of all else.
5. **A reader looked crowded when it had read everything.** It reports once a stride, and the unreported halves of thousands of strides came to just the threshold. Each flow was then
   held to 87 KB a round trip.

## What we did

While there is plenty, windows are given as before, so slow ports rarely meet any of this. When the stock is short, a flow earns 32 bytes of window for each that it sends, and takes them from flows that are
stale, have earned little, or that the gate would serve later. A flow that the slice serves gets what it is owed and no more, and keeps its turn there for a whole frame. A writer
holds its payload while 512 KB wait for the socket, and copies it back into shared memory if its window is wide. A starving flow gets at most 256 bytes. The last stride is not counted as unread.

| tried (Gbps; the small coflow's p50 in ms) | 1,000 streams | 5,000 |
| --- | --- | --- |
| earned windows and small grants to the starving, with the old reclaiming by time | 1.9 | 1.3 |
| the same, and a sender that paces its asks for flows with 8 KB | 24.4; 8.5 | 1.7 |
| and windows taken by rank | 19.1 | 2.2; 2,390 |
| and a bounded queue in the client | 24.7; 8.2 | 24.3; 8.6 |
| the bounded queue alone | 23.7; 39 | 3.2 |
| all four, but 16 KB for the starving | 2.6; 131 | 3.0; 3,264 |
| all four without the pacing, in two runs | 24.6; 9.7, and 22.9; 17 | 23.5; 10.6, and 2.6; 3,299 |
| that, and bytes that go back to shared memory | 24.5; 7.8 | 23.6; 8.2 |

Pacing was our first idea, and we took it out again: it cost many short flows a third of their speed. Reading links in larger batches did nothing.

Harder shapes, with a throwaway driver, gained less. These are two runs each, in turn, before the last change below:

| Gbps | before | after |
| --- | --- | --- |
| 5,000 flows of 100 KB | 2.0 to 2.7 | 3.0 to 5.3 |
| 2,000 flows of 1 MB | 5.8 to 16.6 | 17.4 to 19.2 |
| two tenants, with 8 streams and 3,000 | 5.7; 6.9 | 11.0; 12.8 |
| 3,000 streams to ten hosts | 1.7; 2.3 | 14.5; 17.0 |
| 1,000 streams that each write 256 KB and sleep for 70 ms | 4.1; 4.2 | 8.0; 8.8 |

## The price in memory

We first kept the 8 KB of each flow outside the budget, and 5,000 streams to 1,500 peers took the agent from 200 MB to 252. Now they count, up to half of it: 232 MB. That cost
the streams to ten hosts a third, down to about 10 Gbps. A least window of 4 KB gave 219 MB, but left the two tenants 3.3 Gbps between them.

## What is left

The first fault below has since gone, with [the debts of single flows](paying-by-tenant.md).

A tenant that gets under about half of its share of a port has each of its flows served from the slice, before anything else. For thousands of flows that is 47,000 grants of 8 KB a second,
which is about all that the agents can do, and so the tenant stays under half. That is why the harder shapes do not fill the port. With 5,000 streams to one host, two runs of fifteen on the quiet
machine fell into this state, at 3 Gbps. With six cores for all processes one run in six did, and every run once the machine was loaded too.

Three things did not help: more patience with windows that the slice owes, charging a flow for the blocks that it pins, and letting owed flows wait dry for a window worth fetching (3.2 to 4.1 Gbps in place of 2.8). The
cure is probably in the gate, which could let a tenant carry a surplus from one review to the next, and so be content at little more than its slice.

A flow that loses a full window also leaves up to 12 MB in its client until its next turn. For a tunnel that client is the agent, and we have not measured thousands of busy tunnels.
