# A grant counts until it is used or has expired

2027-01-09

Status: current, but for how the floor is shared, which is [superseded](a-dead-agent-is-an-expired-lease.md)

Figures are emulated, on ports of 80 Mbps and shared cores. Each is one run.

## The problem

`port_capacity` held for grants by construction, but for bytes only by timing. [The kernel kept grants that no port counted](../bugs/in-place/the-books-forgot-grants-that-the-kernel-kept.md).

## The rules

- A receiver keeps room for a lane's credit for as long as its sender could use it, and not just for a second.
- When a connection's floor begins, its sender's kernel takes back all but one and a half segments, and begins a new epoch. A living agent does the like after 8 ms.
- The floor grants only bytes that are ready. A connection saves up its turn instead, for 200 ms.
- Every payment of the floor passes one token bucket.

## Options

| | |
| --- | --- |
| Expire the last segment too. | Not built. An agent that is always late would void each probe before TCP had heard of it. |
| Count old credit without a bound. | Not built. One tenant's dead connections could shut a port. The bound stays half of what the slice leaves. |
| Police all bytes as they leave. | Not built. It bounds no receiver, and each refusal costs TCP up to 0.5 s. |

## A crowd at the floor

300 busy connections; a fair round takes 0.65 s. Each cell has the part of the floor and the longest gap.

| | sender's agent dead | receiver's |
| --- | --- | --- |
| lots, as before (a tester's run) | 54%, up to 8.9 s | 82% |
| save up for a segment; the bucket's upper half is anyone's | 96%, 1.46 s | 101%, 1.08 s |
| and keep what was saved beyond the segment | 96%, 1.97 s | 101%, 1.47 s |
| or give away three quarters of the bucket | 96%, 1.54 s | 100%, 1.36 s |
| **the second row, with asks that cost nothing** | 95%, 1.38 s | 99%, 1.08 s |

We had guessed that keeping the savings would shorten the gaps. It makes all connections due at once, and the bucket is a lottery again.
Ten busy connections beside 500 idle ones now get the whole floor, with gaps of up to 0.6 s.

## Costs

- Stalled connections keep a segment or two each of their receiver's 100 ms idle, up to 45%. That takes over 100 of them at 80 Mbps.
- At the floor, each write waits for a round trip.
- Where signals do not pass, a receiver's window still stands open by 200 ms of the floor.
