# Filling a fast port

2027-01-04, with additions on 2027-01-05

Status: current

The aim is 22.5 Gbps through a pair of agents with 2.5 cores in each. This entry takes it from 14 to 19, and [the next](lending-memory.md) the rest of the way. All figures are emulated,
from `bench link` with 8 streams at 25 Gbps. Two virtual machines of 32 cores appear, and they disagree: an Intel Xeon that
was shared with other work, and an AMD EPYC that ran nothing else. On the AMD one, figures are medians of three runs.
The final ones are in [performance.md](../measurements/measurements.md#the-agent).

## The shape that we started with

A frame crosses an agent on one goroutine: it reads, takes the lock, steps the core, lets go, and writes without blocking.
Only a write of over 96 KB is handed to another goroutine. Payload lives in pooled, counted blocks, so that a frame is a
slice of what was read, and the agent copies nothing itself. We did not build an event loop of our own. One thread cannot
copy 25 Gbps in and out, and Go's poller gives parallel stages and TLS for nothing.

A profile by goroutine showed what was wrong. A byte passed six stages in a row (into and out of a Unix socket, TCP, and a
Unix socket again), and at 16.8 Gbps five of them were busy 72 to 81% of the time. Each costs a copy at 5 to 7 GB/s, and a writing
stage also a fresh, zeroed page for each page. No single fix could give more than 21 Gbps.

## What helped

| change, each on top of the last (AMD) | Gbps | sender + receiver cores | encrypted, Gbps |
| --- | --- | --- | --- |
| at the start | 14.4 | 1.79 + 1.45 | 5.8 |
| a quiet local socket, and yielding before a long read | 13.9 | 1.80 + 1.45 | 5.6 |
| summing payload as it arrives | 16.9 | 2.09 + 1.89 | 5.6 |
| lanes | 15.2 | 2.04 + 1.85 | 16.2 |
| shared memory to the client | 17.4 | 2.06 + 1.94 | 17.5 |
| whole windows, and frames of 1 MB | 19.2 | 2.17 + 2.14 | 18.5 |

The fourth and fifth rows were measured on a later occasion than the first three, and also have the muting that is described
below. The last is from a third.

**A quiet local socket.** Go's poller always listens for room to write, and a Unix socket announces room whenever its peer
reads. So each message woke its writer too. The socket now sits in an epoll set of its own that asks only for input. It does
nothing for bulk, but at 100 Mbps an agent slept 3.4 times for each frame where it had slept 4.0.

**Yielding.** A goroutine that the poller wakes runs on the thread that was polling, and nobody polls until it blocks. Credit
and timers waited behind a long read. One `Gosched` took the Intel machine from 15.5 to 18.7 Gbps in a single noisy run. The quiet
machine did not confirm a gain in throughput, though the lone 10 MB fell from 13.7 to 13.3 ms with this and the quiet socket together.

**Summing early.** The sender computed a frame's CRC under the lock, from memory that had long gone cold. It cannot sum on
arrival in the plain way, since the gate has not yet said where frames will end. But a CRC is linear: we keep the sum of each
16 KB prefix of a block, and get that of any range with one multiplication and two short ends.

**Lanes.** A link that has carried 32 MB in large frames dials four more connections, which take those frames in turn. A
marker on the first connection keeps the order, so the core still sees one link. We had thought of giving each flow a
connection by its hash, but one flow at a time has the whole port, so that would have used one of them. In the clear, lanes
gained nothing on the AMD machine and cost a tenth more CPU. They triple the encrypted figure, and on the Intel machine the
best runs rose from 20 to 24 Gbps only with them and the ring together.

**Shared memory.** On ports of 4 Gbps and more, up to 16 clients got a ring each way in place of the socket's buffer. It
still copied on both sides, but allocated nothing and rang once for a batch. Arenas have since replaced it.

**Whole windows** are described in [who-holds-the-bytes.md](who-holds-the-bytes.md). **Frames of 1 MB** in place of 512 KB took
about 8% off the CPU for a byte, in three noisy pairs of runs. Frames of 256 KB were slower in every run on the quiet machine.

## What did not

- **Muting a busy reader** with `SO_RCVLOWAT`, so that arriving segments wake no poller. It saved the receiver 0.25 core with
  one connection, and nothing once there were lanes. Removed.
- **Writing large frames inline,** and **a longer credit window:** within the noise.
- **A first window of 2 MB** for clients on fast ports. The first megabyte left 0.4 ms sooner, and the last byte arrived no
  sooner (6.7 and 6.3 ms without, 6.8 and 6.4 with). Removed.
- **No copy at all,** with the agent sending straight from the client's memory, is what the AMD machine needed. We did not
  build it at first. A tenant could then change bytes after their checksum, and a bad checksum breaks a link that other tenants share. It
  took a way to resume one flow alone.

## The lone 10 MB

Medians on the Intel machine before lanes and the ring, in ms after the registration returned:

| | first byte | 1 MB | 5 MB | 10 MB |
| --- | --- | --- | --- | --- |
| written by the job | 0.15 | 0.87 | 1.73 | 2.96 |
| in the sending agent | 0.56 | 1.31 | 3.10 | 4.88 |
| through the gate | 0.69 | 1.66 | 3.96 | 5.76 |
| in the receiving agent | 0.84 | 2.00 | 4.47 | 6.22 |
| in the receiving client | 0.94 | 2.31 | 4.83 | 6.72 |

The wait before the first byte led us to the ticket. Each agent checked the authority's endorsement of the signing key for
every new coflow, though the key changes once an hour. Remembering it took a check from 162 to 63 µs, on the path of every small
shuffle. The rest is a pipeline of five hand-overs, each a copy and the waking of an idle core, which direct TCP does not have.
