# Lending memory, and a checksum that costs one flow

2027-01-04, with additions on 2027-01-05

Status: current

After [the first round of work](filling-a-fast-port.md) a pair of agents moved 19 Gbps of 25, on 2.2 cores each, and a lone 10 MB
took up to 3.7 times as long as over direct TCP. All figures here are emulated, from `bench link` at 25 Gbps. "AMD" is a virtual
machine that ran nothing else, and "Intel" one that was shared with much other work. The final figures are in
[performance.md](../measurements/measurements.md#the-agent).

## Eight copies

A profile of the job and both agents together had 40% of its samples in `memmove`, and 9% in the kernel's two copies. A byte went
from the application to the client's retained bytes, into a ring, out of it, into TCP, and the same four steps back. Four
of those eight only carried it between a client and its agent.

Now the two share an *arena* each way: blocks of 256 KB in a file in memory. `Write` copies into a block and sums it while it is hot, and that
block is also what the client retains. The socket carries only its place and length, and the agent hands the block to TCP unread. The
receiving agent reads a frame's header, looks up whose flow it is, and reads the payload straight into that client's arena. A borrower returns
a block by counting in the shared memory, so that takes no message. Whatever does not fit goes through the socket, as on a slow port, and the ring is gone.

| AMD, three runs each, in turn | Gbps | sender's cores | receiver's | 10 MB until its last byte, ms |
| --- | --- | --- | --- | --- |
| a ring | 20.2; 20.3; 18.7 | 2.15 to 2.19 | 2.03 to 2.12 | 7.9; 7.6; 8.1 |
| arenas | 24.4; 24.1; 24.0 | 1.85 to 2.05 | 1.71 to 1.96 | 6.4; 6.8; 6.7 |

What we weighed and did not build:

- **One copy in the sending agent,** out of the tenant's reach, would have needed no change to the protocol. At 5 to 7 GB/s it is half a core, and the
  sender had none to spare.
- **`sendfile` from the arena** would save the kernel's copy too. But the kernel then holds the pages until TCP is done with them, and does not
  say when. A block that was reused after an abort could carry one tenant's tunnel to another's reader.
- **Freeing a block when its bytes are acknowledged** needs no count of returns. It fails in the same way: after an abort or a rewind the agent may
  still have the block in a link's queue.

## The tenant can change the bytes

That was our reason not to do this before. A tenant could alter a block after its checksum, and a bad checksum broke a link that others share.

But a frame's header has a checksum of its own. If that holds, the stream is still in step, whatever the payload is. So the receiver now drops
that payload and says `Reopen`, and both cores do to one flow what a broken link does to all. The sums come from the sending client, so the
check also covers more of the path than it did. The same bytes failing eight times abort the flow, or a program that scribbles on its memory would loop for ever.
Unlike a broken link, damage raises no doubt about the peer, which would have let a tenant switch off its neighbours' claims on the slice.

The other ways in which shared memory could hurt an agent:

| a tenant could | so |
| --- | --- |
| write a place or a length that is not there | places come by the socket and are checked; nothing in the shared memory is an index |
| shrink the file, so that a read kills the agent | its size is sealed |
| punch holes in it, so that a shared link waits for page faults | it is sealed against that too, once the client has mapped it |
| lend a megabyte one byte at a time | a loan is at least 4 KB |
| see another's bytes | each client has its own file, and only its own flows are read into it |
| open many clients, and swell the agent | 16 get arenas, and the agent keeps at most 80 MB of them in its page tables |

That last bound is the price: with 5,000 streams the agent's peak rose from 138 MB to about 200.

## Why the port was not full

We had suspected timers and the size of the credit window. It was neither. A log of every hand-over of one lone 10 MB showed three other things.

**Credit went in lockstep with the frames.** A sender asks for no more than it has in hand, and asked again only with its next frame. While the
application was still writing, that made a slow start which nobody had designed: 64 KB, then 200, 260, 520, 1,300, each after the last had
arrived whole. Now an ask that was cut short for lack of bytes grows as they come. On the Intel machine the last byte came after 4.5 to 5.2 ms in place
of 5.6 to 5.7. The simulator, whose applications have their bytes at once, had never shown it.

**A writer held its lock while it copied,** and took it again before the goroutine that waited for it had woken. So the agent's requests for
more, and behind them every other stream of that client, waited up to half a millisecond. Long copies now hold no lock. A writer may also
begin with 2 MB while its ticket is checked. We had tried that before and gained nothing, because the lockstep hid it. Together: 4.2 to 4.4 ms in place of 4.7 to 5.0.

**A reader's first room was less than a window of credit,** and stopped the flow at 3.9 MB for a round trip. With that mended, and
a write that spans two blocks passed on as one, the Intel machine gave 3.5 to 4.2 ms. The wire alone needs 3.2.

Smaller frames for small coflows did not pay. At 512 and 256 KB the last byte came between 0.05 and 0.5 ms sooner, which was within the noise, for up to
half as much CPU again.

## Encrypted

Lending took most of a core off each agent and added no throughput: 17.6 Gbps on the AMD machine, a little less than the ring's 19. Go's TLS writes each record of 16 KB by itself, so each was a packet
that woke its reader. Corking the socket during a large write gave 22.3 Gbps on the same CPU.

## Many streams

The aim names 8 streams, but a reducer has hundreds. With 200 the arenas at first made things *worse*: 14 Gbps against the ring's 17.7 (Intel, single runs).
Flows that waited for their turn sat on all the blocks, and the one being served went through the socket. A flow that loses its window now
moves its bytes out of the arena, and nine tenths of all bytes were lent again.

That gave only 17.9, with cores to spare. A client's 256 MB of room was divided equally, which left each of 200 flows 1.3 MB, and flows are served one at a time.
It was the mistake that we had [already made once](who-holds-the-bytes.md#wrong-guesses-about-windows) on the sender's side. Now a flow keeps to its equal
part only while much is really unread, and 200 streams move 23 Gbps.

**Then came a cliff,** which had been there all along: 1,000 streams of one client moved 1.3 to 2 Gbps. If the best flow
runs dry for a moment, the gate rightly serves the 8 KB that each of the others holds. Each then asks for more, so the best flow's bytes queue in the
client's connection behind a thousand small answers, for 45 ms, and it stays dry. Its window is taken back before they arrive. We took that for a question of
who gets the windows:

| tried, each on top of the last (1,000 streams, Intel, single runs) | Gbps |
| --- | --- |
| a window must be earned, at four times what the flow has just sent | 2.0 |
| only the four best flows may earn | 4.0 |
| the others are refilled at 8,000 a second | 6.0 |
| a flow that waits for its client is not stale | 9.6, and still rising after 2 s |

We kept none of it. It was a hundred lines of heuristics, and pacing the refills could hold a tenant with many flows below its share. The better question was
why an answer of 8 KB took 45 µs. The agent stepped its core and woke its peer before every read, and each payload was a read. Now it reads on while more is waiting, up to 512 KB,
and the queue drains fast enough for the best flow to get going again. That took a dozen lines. With 500 streams a pair moved 24 Gbps in place of 10. With 1,000 the cliff
is lower but still there: runs of 1.5 s gave 23, 12 and 12. [We came back to it](a-thousand-streams.md).
